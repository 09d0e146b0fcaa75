#pragma once

#include "namespace/actions.h"
#include "rebalance/actions.h"

namespace hlfs {

// Dispatches each action of a transaction to the component that defines it.
class ShardActions final : public ActionHandler {
 public:
  ShardActions(NamespaceShard& shard, Reclaimer& reclaimer) : names_(shard), rebalance_(shard, reclaimer) {}

  Task<Result<PreparedAction>> prepare_action(proto::Action& action, LockOwner owner, Batch& rows) override {
    return is_rebalance_action(action) ? rebalance_.prepare_action(action, owner, rows)
                                       : names_.prepare_action(action, owner, rows);
  }
  LockSet get_locks(const proto::Action& action) override {
    return is_rebalance_action(action) ? RebalanceActions::get_locks(action) : names_.get_locks(action);
  }
  void apply_action(const proto::Action& action, Timestamp time, Batch& rows) override {
    is_rebalance_action(action) ? rebalance_.apply_action(action, rows) : names_.apply_action(action, time, rows);
  }
  proto::Attributes read_attributes(FileId file_id, Batch& rows) override {
    return names_.read_attributes(file_id, rows);
  }

 private:
  NamespaceActions names_;
  RebalanceActions rebalance_;
};

}  // namespace hlfs
