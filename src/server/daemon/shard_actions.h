#pragma once

#include "namespace/actions.h"
#include "namespace/file_views.h"
#include "rebalance/actions.h"

namespace hlfs {

// Dispatches each action of a transaction to the component that defines it.
class ShardActions final : public ActionHandler {
 public:
  ShardActions(NamespaceShard& shard, Reclaimer& reclaimer)
      : shard_(shard), names_(shard), rebalance_(shard, reclaimer) {}

  Task<Result<PreparedAction>> prepare_action(proto::Action& action, LockOwner owner, Batch& rows) override {
    if (action.has_rewrite_view()) return prepare_rewrite(shard_, action.rewrite_view(), owner, rows);
    return is_rebalance_action(action) ? rebalance_.prepare_action(action, owner, rows)
                                       : names_.prepare_action(action, owner, rows);
  }
  LockSet get_locks(const proto::Action& action) override {
    if (action.has_rewrite_view()) return get_rewrite_locks(action.rewrite_view().query());
    return is_rebalance_action(action) ? RebalanceActions::get_locks(action) : names_.get_locks(action);
  }
  void apply_action(const proto::Action& action, Timestamp time, Batch& rows) override {
    if (action.has_rewrite_view()) return apply_rewrite(shard_, action.rewrite_view(), time, rows);
    is_rebalance_action(action) ? rebalance_.apply_action(action, rows) : names_.apply_action(action, time, rows);
  }
  proto::Attributes read_attributes(FileId file_id, Batch& rows) override {
    return names_.read_attributes(file_id, rows);
  }

 private:
  NamespaceShard& shard_;
  NamespaceActions names_;
  RebalanceActions rebalance_;
};

}  // namespace hlfs
