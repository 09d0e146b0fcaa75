#pragma once

#include "namespace/namespace_shard.h"
#include "transaction/action_handler.h"

namespace hlfs {

// The actions of link, unlink, rmdir and rename.
class NamespaceActions final : public ActionHandler {
 public:
  explicit NamespaceActions(NamespaceShard& shard) : shard_(shard) {}

  Task<Result<PreparedAction>> prepare_action(proto::Action& action, LockOwner owner, Batch& rows) override;
  LockSet get_locks(const proto::Action& action) override;
  void apply_action(const proto::Action& action, Timestamp time, Batch& rows) override;
  proto::Attributes read_attributes(FileId file_id, Batch& rows) override;

 private:
  // Acquires get_locks(action) and checks nothing.
  Task<Result<PreparedAction>> lock_action(proto::Action& action, LockOwner owner);
  Task<Result<PreparedAction>> prepare_remove_entry(proto::Action& action, LockOwner owner, Batch& rows);
  Task<Result<PreparedAction>> prepare_put_entry(proto::Action& action, LockOwner owner, Batch& rows);
  Task<Result<PreparedAction>> prepare_remove_name(proto::Action& action, LockOwner owner, Batch& rows);
  Task<Result<PreparedAction>> prepare_change_names(proto::Action& action, LockOwner owner, Batch& rows);
  Task<Result<PreparedAction>> prepare_lock_parent(proto::Action& action, LockOwner owner, Batch& rows);
  Task<Result<PreparedAction>> prepare_drop_range(proto::Action& action, LockOwner owner, Batch& rows);

  NamespaceShard& shard_;
};

}  // namespace hlfs
