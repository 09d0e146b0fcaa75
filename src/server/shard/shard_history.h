#pragma once

#include <deque>

#include "proto/rows.pb.h"
#include "shard/shard.h"

namespace hlfs {

// Tells whether the shard still has a state that a client has seen. After the restore of all replicas or a recovery
// with data loss, terms, log indexes, file ids and data versions can repeat with other contents.
class ShardHistory {
 public:
  // Must precede the term's first proposal, and outlive its last one.
  explicit ShardHistory(Shard& shard);
  ShardHistory(const ShardHistory&) = delete;
  ~ShardHistory() { shard_.store.set_proposal_hook({}); }

  const proto::HistoryPosition& get_applied_position();
  // A deposed leader also lacks the positions of its successors.
  bool contains_position(const proto::HistoryPosition& position);

 private:
  void record_proposal(Batch& rows);

  Shard& shard_;
  const uint64_t term_id_;
  proto::HistoryPosition applied_;
  std::deque<LogIndex> pending_indexes_;
};

}  // namespace hlfs
