// An in-memory FileSystem that knows which of its changes are durable.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "simulator/simulated_drive.h"
#include "storage/file_system.h"
#include "storage/row_map.h"

namespace hlfs {

// A file, a directory or a database.
struct SimulatedInode {
  enum class Type : uint8_t { kFile, kDirectory, kDatabase };
  using Pointer = std::shared_ptr<SimulatedInode>;
  // Trailing zeros may be omitted.
  using Block = Buffer;

  Type type = Type::kDirectory;

  std::vector<Block> blocks;
  size_t durable_block_count = 0;
  std::map<size_t, Block> durable_versions;  // Of the blocks written since the last sync.

  std::map<std::string, Pointer> entries;
  std::map<std::string, Pointer> durable_entries;
  std::vector<std::pair<std::string, Pointer>> unsynced_entries;  // A null pointer is a removal.

  RowMap flushed_rows;
  bool is_corrupt = false;
  bool is_unreadable = false;
};

struct DriveImage {
  SimulatedInode::Pointer root;
};

class SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem(uint64_t seed, const DriveOptions& options)
      : random_(seed), device_id_(seed), options_(options) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status rename_file(const std::string& source, const std::string& destination) override;
  Status remove_path(const std::string& path) override;
  Status create_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<std::unique_ptr<Database>> open_database(const std::string& path, bool may_create) override;
  DiskSpace get_space() override;
  Result<std::optional<uint32_t>> find_root_depth() override { return options_.is_mounted ? 1 : 2; }
  Result<uint64_t> open_root() override;
  void close_root() override { root_state_ = RootState::kClosed; }
  // Fails all operations until the root has been closed and opened again.
  void invalidate_root() {
    if (root_state_ == RootState::kOpen) root_state_ = RootState::kStale;
  }
  // For the start of a process.
  void reset_root() { root_state_ = RootState::kOpen; }

  // Lets only `count` more operations succeed, which models a crash within a job. nullopt removes the limit.
  void limit_operations(std::optional<uint64_t> count) { remaining_operations_ = count; }
  // Fails if the limit is reached or an error is injected.
  Status begin_operation();
  // Accounts for an inode that changes its size. Fails with kNoSpace.
  Status resize_allocation(uint64_t previous_bytes, uint64_t next_bytes);
  // Counts a read, a write, a sync or a removal.
  void count_device_operation() { ++device_operation_count_; }
  uint64_t get_device_operation_count() const { return device_operation_count_; }
  uint64_t get_used_bytes() const { return used_bytes_; }
  const DriveOptions& get_options() const { return options_; }
  uint64_t generate_random(uint64_t bound) { return random_() % bound; }

  // Returns the files and databases by path.
  std::map<std::string, SimulatedInode::Pointer> collect_inodes() const;
  // Returns the content of the file `path`, with padding, if a power loss would keep it. Draws no random number.
  std::optional<std::string> read_durable_file(std::string_view path) const;
  // remove_path() calls `hook` before it removes each file.
  void set_removal_hook(RemovalHook hook) { removal_hook_ = std::move(hook); }
  void lose_power();
  DriveImage save_image() const;
  void load_image(const DriveImage& image);

 private:
  enum class RootState : uint8_t { kOpen, kStale, kClosed };

  Result<SimulatedInode::Pointer> find_inode(std::string_view path, SimulatedInode::Type type) const;
  Result<std::pair<SimulatedInode::Pointer, std::string>> find_parent(std::string_view path) const;
  void set_entry(SimulatedInode& directory, const std::string& name, SimulatedInode::Pointer inode);
  Status remove_tree(SimulatedInode& directory, const std::string& name, const std::string& path);
  void lose_unsynced_blocks(SimulatedInode& file);
  void lose_unsynced_changes(SimulatedInode& inode);

  std::mt19937_64 random_;
  const uint64_t device_id_;
  const DriveOptions& options_;
  SimulatedInode::Pointer root_ = std::make_shared<SimulatedInode>();
  RootState root_state_ = RootState::kOpen;
  uint64_t device_operation_count_ = 0;
  uint64_t used_bytes_ = 0;
  std::optional<uint64_t> remaining_operations_;
  RemovalHook removal_hook_;
};

}  // namespace hlfs
