#pragma once

#include <boost/unordered_map.hpp>

#include "shard/request.h"

namespace hlfs {

// Makes the requests that have an id execute exactly once, and expires their records.
class ClientRecords {
 public:
  explicit ClientRecords(Shard& shard);

  // Waits until no other request of the same slot executes, and keeps later ones waiting until the guard is destroyed.
  Task<ScopeGuard> lock_slot(uint64_t client_id, uint32_t slot_index);

  // Returns true, with the reply filled in, if the request must not execute: it has a record, or may have had one.
  bool answer_from_record(Request& request);

 private:
  Task<> expire_records();

  Shard& shard_;
  boost::unordered_map<std::pair<uint64_t, uint32_t>, Notifier> busy_slots_;
  TaskScope tasks_;
};

}  // namespace hlfs
