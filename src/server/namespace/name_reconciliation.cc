#include "namespace/name_reconciliation.h"

#include "namespace/inode.h"
#include "transaction/transaction.h"

namespace hlfs {
namespace {

// The action's prepare fails if the entry of `name` agrees with the name set.
Result<proto::Action> make_entry_action(Shard& shard, Batch& rows, FileId file_id, const proto::NameReference& name) {
  const Result<Inode> inode = locate_inode(shard, rows, file_id);
  if (!inode && !has_error(inode, ErrorCode::kFileDeleted)) return Failure(inode.error());
  // The parents that the homes of two directories store may form a cycle.
  if (inode && inode->is_directory()) return make_error(ErrorCode::kIsDirectory);
  proto::Action action;
  if (inode && rows.contains(make_name_key(file_id, FileId{name.directory_id()}, name.name()))) {
    *action.mutable_put_entry()->mutable_name() = name;
    *action.mutable_put_entry()->mutable_entry() = inode->make_entry(shard.id);
  } else {
    *action.mutable_remove_entry()->mutable_name() = name;
    action.mutable_remove_entry()->set_file_id(file_id);
  }
  return action;
}

}  // namespace

// An unfinished name change holds a lock on the name set or on the entry, so a mismatch under both is permanent.
Task<Status> handle_reconcile_name(NamespaceShard& shard, Coordinator& coordinator, Request& request) {
  if (request.call.get_role() < Role::kAdministrator) {
    co_return make_error(ErrorCode::kUnauthenticated, "ReconcileName needs the administrator key");
  }
  const proto::ReconcileName& message = request.message.reconcile_name();
  const FileId file_id{message.file_id()};
  // A missing entry would match file_id=0.
  if (file_id == 0) co_return make_error(ErrorCode::kInvalidArgument, "file_id must not be 0");
  HLFS_CO_TRY(validate_name(message.name().name()));

  Transaction transaction(coordinator, request);
  HLFS_CO_TRY(co_await transaction.acquire_locks({make_inode_lock(file_id), make_names_lock(file_id)}));
  HLFS_CO_TRY_ASSIGN(proto::Action action, make_entry_action(shard, request.rows, file_id, message.name()));
  const bool has_inode = Inode::find(request.rows, file_id).has_value();
  HLFS_CO_TRY(co_await transaction.prepare(ShardId{message.name().holder_hint()}, std::move(action)));
  // The locks do not prevent the creation of a file with this id.
  if (!has_inode && Inode::find(request.rows, file_id)) co_return make_error(ErrorCode::kConflict);
  request.record_reply();
  transaction.commit();
  co_return Status{};
}

}  // namespace hlfs
