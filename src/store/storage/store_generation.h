// The files of a KeyValueStore. Each generation is one database; the state file "current" names the valid one.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "storage/disk.h"
#include "storage/key_value_store.h"
#include "storage/table_cache.h"

namespace hlfs {

// An open generation. Its jobs run in the order of the calls, and so do those of all generations of one directory.
class StoreGeneration {
 public:
  struct Content {
    std::shared_ptr<const TableCache> tables;
    LogIndex applied_index = 0;
  };

  // Opens the current generation and deletes all others. Creates the first one if `directory` has no store.
  static Task<Result<std::shared_ptr<StoreGeneration>>> open_current(Disk& disk, std::string directory);
  // Creates an empty generation, which is marked as obsolete.
  static Task<Result<std::shared_ptr<StoreGeneration>>> create(Disk& disk, std::string directory, uint64_t number);

  StoreGeneration(Disk& disk, std::string directory);
  StoreGeneration(const StoreGeneration&) = delete;
  StoreGeneration& operator=(const StoreGeneration&) = delete;
  // Submits a job that closes the database, and deletes it if it is obsolete.
  ~StoreGeneration();

  uint64_t get_number() const { return state_->number; }
  const Database& get_database() const { return *state_->database; }
  // That of the store, once this generation has become its content.
  void set_read_failure(std::shared_ptr<ReadFailure> read_failure) { read_failure_ = std::move(read_failure); }
  ReadFailure& get_read_failure() const { return *read_failure_; }
  void set_obsolete(bool is_obsolete) { is_obsolete_ = is_obsolete; }

  Task<Result<Content>> load_content(size_t resident_table_bytes);
  Task<Status> write_rows(std::vector<Row> rows);
  // Writes `buffer` and `applied_index` atomically, and returns the successor of `tables`.
  Task<Result<std::shared_ptr<const TableCache>>> write_buffer(WriteBuffer buffer, LogIndex applied_index,
                                                               std::shared_ptr<const TableCache> tables);
  Task<Status> flush_database();
  Task<std::vector<std::string>> list_table_files();
  Task<Result<uint64_t>> verify_table_file(std::string name);
  // Also rewrites the file "current" if it is damaged. Only for the current generation.
  Task<Status> verify_manifest();
  void clear_damage();
  // After a failure, either this generation or the previous one is current.
  Task<Status> make_current();

 private:
  // Shared with the jobs.
  struct State {
    std::string directory;
    uint64_t number = 0;
    std::unique_ptr<Database> database;

    std::string get_path() const { return fmt::format("{}/{}", directory, number); }
    Status create_database(FileSystem& files);
    Result<uint64_t> load_current_number(FileSystem& files) const;
    Status open_current(FileSystem& files);
    Status write_current_file(FileSystem& files) const;
  };

  template <class Function>
  auto run_job(Function function) {
    return disk_.run_job(
        DiskQueue::kMetadata, state_->directory,
        [state = state_, function = std::move(function)](FileSystem& files) { return function(*state, files); });
  }

  Disk& disk_;
  std::shared_ptr<State> state_;
  std::shared_ptr<ReadFailure> read_failure_;
  bool is_obsolete_ = false;
};

}  // namespace hlfs
