// Each client keeps using the leases of all directories, and sometimes changes the owner or the name of its own.
#pragma once

#include <cstdint>
#include <deque>

#include "simulation/simulated_cluster.h"

namespace hlfs {

// Its operations are not in the history. A confirmed lease must show each change that has returned before its use.
class LeasedDirectories {
 public:
  // No recorded operation may list `directory_id` before check_and_remove().
  Task<Status> create_file(Client& client, FileId directory_id);
  // Runs among the tasks of `client`, until request_stop().
  void start_worker(SimulatedClient& client);
  void request_stop() { is_stopping_ = true; }
  // Call it once the workers have stopped.
  Task<Status> check_and_remove(Client& client);

 private:
  // Its user id and the number in its name only increase.
  struct Directory {
    FileId id;
    uint32_t user_id = 0;
    uint32_t name_number = 0;
  };

  EntryName make_name(size_t index, uint32_t name_number) const;
  Task<> run_reader(Client& client);
  Task<> check_lease(Client& client, size_t index);
  Task<> run_writer(Client& client, size_t index);
  Task<Status> change_directory(Client& client, size_t index);

  FileId parent_id_;
  std::deque<Directory> directories_;  // With the values whose changes have returned.
  size_t worker_count_ = 0;
  Status status_;
  bool is_stopping_ = false;
};

}  // namespace hlfs
