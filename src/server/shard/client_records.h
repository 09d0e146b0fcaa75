#pragma once

#include <boost/unordered_map.hpp>
#include <set>
#include <tuple>

#include "shard/request.h"

namespace hlfs {

// Makes the requests that have an id execute exactly once, and expires their records.
class ClientRecords {
 public:
  explicit ClientRecords(Shard& shard);

  // Waits until no other request of the same slot executes, and keeps later ones waiting until the guard is destroyed.
  Task<ScopeGuard> lock_slot(const proto::ShardRequest& request);
  // Keeps the slot's requests up to `sequence` waiting until the guard is destroyed. The client has given up on them if
  // it sends a later one, which therefore proceeds.
  ScopeGuard block_repeats(uint64_t client_id, uint32_t slot_index, uint64_t sequence);

  // Returns true, with the reply filled in, if the request must not execute: it has a record, or may have had one.
  bool answer_from_record(Request& request);

 private:
  Task<> expire_records();

  Shard& shard_;
  boost::unordered_map<std::pair<uint64_t, uint32_t>, Notifier> busy_slots_;
  std::set<std::tuple<uint64_t, uint32_t, uint64_t>> blocked_requests_;  // The arguments of block_repeats().
  Notifier request_unblocked_;
  TaskScope tasks_;
};

}  // namespace hlfs
