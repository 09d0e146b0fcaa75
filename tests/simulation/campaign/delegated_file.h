// Clients buffer writes to one file under write delegations, while others open it and renames keep moving it.
#pragma once

#include <cstdint>
#include <deque>

#include "simulation/simulated_cluster.h"

namespace hlfs {

// Its operations are not in the history. An open must see each write that has returned, unless that write fails or its
// delegation expires.
class DelegatedFile {
 public:
  // Creates the file in `directory_id`, which no recorded operation may list before check_and_remove().
  Task<Status> create_file(Client& client, FileId directory_id);
  // Runs among the tasks of `client`, until request_stop().
  void start_worker(SimulatedClient& client);
  void request_stop() { is_stopping_ = true; }
  // Call it once the workers have stopped.
  Task<Status> check_and_remove(Client& client);

 private:
  // The range of the file to which one worker writes increasing values.
  struct Slot {
    uint64_t returned_value = 0;
    uint64_t missed_value = 0;  // The latest returned value that a later open has not seen.
  };

  Task<> run_worker(Client& client, size_t slot_index);
  Task<Status> check_and_write(Client& client, size_t slot_index);

  FileId directory_id_;
  FileId file_id_;
  std::deque<Slot> slots_;
  Status status_;
  bool is_stopping_ = false;
};

}  // namespace hlfs
