// Clients increment a counter under a file lock, while renames keep moving its file.
#pragma once

#include <cstdint>
#include <set>

#include "simulation/simulated_cluster.h"

namespace hlfs {

// Its operations are not in the history. Two acknowledged increments must never have written the same value.
class LockedCounter {
 public:
  // Creates the file in `directory_id`, which no recorded operation may list before check_and_remove().
  Task<Status> create_file(Client& client, FileId directory_id);
  // Runs among the tasks of `client`, until request_stop().
  void start_worker(SimulatedClient& client);
  void request_stop() { is_stopping_ = true; }
  // Call it once the workers have stopped.
  Task<Status> check_and_remove(Client& client);

 private:
  Task<> run_worker(Client& client);
  Task<Status> increment_counter(Runtime& runtime, OpenFile& file);

  FileId directory_id_;
  FileId file_id_;
  std::multiset<uint64_t> acknowledged_values_;
  bool is_stopping_ = false;
};

}  // namespace hlfs
