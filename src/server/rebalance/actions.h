#pragma once

#include "namespace/namespace_shard.h"
#include "namespace/reclamation.h"
#include "transaction/action_handler.h"

namespace hlfs {

// A handoff must fit one log entry on each of its shards, and never splits a bucket.
inline constexpr size_t kMaximumHandoffBytes = kMaximumCommandBytes - (1 << 20);
// An upper bound of the rows that the release or the adoption of `entry` writes.
inline size_t estimate_handoff_bytes(const proto::NamedEntry& entry) { return entry.name().size() + 128; }

bool is_rebalance_action(const proto::Action& action);

// The actions of widenings, handoffs and inode moves; see ActionHandler. The last two are prepared in groups.
class RebalanceActions {
 public:
  RebalanceActions(NamespaceShard& shard, Reclaimer& reclaimer) : shard_(shard), reclaimer_(reclaimer) {}

  Task<Result<PreparedAction>> prepare_action(proto::Action& action, LockOwner owner, Batch& rows);
  static LockSet get_locks(const proto::Action& action);
  void apply_action(const proto::Action& action, Batch& rows);

 private:
  Task<Result<PreparedAction>> prepare_group(proto::Action& action, LockOwner owner, Batch& rows);
  Task<Result<PreparedAction>> prepare_widening(proto::Action& action, LockOwner owner, Batch& rows);
  // Reduces the buckets of `release`, and `entry_limit` by the number of their entries.
  void limit_release(proto::Action::ReleaseBuckets& release, Batch& rows, size_t& entry_limit);
  // For one action of a group, once it is locked.
  Status check_action(const proto::Action& action, Batch& rows, proto::ActionResult& result);
  Status read_released_entries(const proto::Action::ReleaseBuckets& release, Batch& rows, proto::ActionResult& result);
  void apply_release(const proto::Action::ReleaseBuckets& action, Batch& rows);
  void apply_adopt(const proto::Action::AdoptBuckets& action, Batch& rows);
  void apply_install(const proto::Action::InstallInode& action, Batch& rows);

  NamespaceShard& shard_;
  Reclaimer& reclaimer_;
};

}  // namespace hlfs
