#include "namespace/name_reconciliation.h"

#include <set>

#include "namespace/inode.h"
#include "namespace/reclamation.h"
#include "transaction/transaction.h"

namespace hlfs {
namespace {

proto::Action make_remove_entry(FileId file_id, const proto::NameReference& name) {
  proto::Action action;
  *action.mutable_remove_entry()->mutable_name() = name;
  action.mutable_remove_entry()->set_file_id(file_id);
  return action;
}

proto::Action make_put_entry(const proto::NameReference& name, proto::Entry entry, bool may_replace) {
  proto::Action action;
  *action.mutable_put_entry()->mutable_name() = name;
  *action.mutable_put_entry()->mutable_entry() = std::move(entry);
  action.mutable_put_entry()->set_may_replace(may_replace);
  return action;
}

// One request. Its functions run under the file's inode and names locks, and write rows only if they succeed.
// An unfinished name change holds a lock on the name set or on the entry, so a mismatch under both is permanent.
class Reconciliation {
 public:
  Reconciliation(NamespaceShard& shard, Coordinator& coordinator, Request& request)
      : shard_(shard), coordinator_(coordinator), request_(request), transaction_(coordinator, request) {}

  Task<Status> run_transaction() {
    ScopeGuard lease_revocation;
    if (const std::optional<Inode> inode = Inode::find(rows_, file_id_); inode && inode->is_directory())
      lease_revocation = co_await shard_.leases.revoke(file_id_);
    HLFS_CO_TRY(co_await transaction_.acquire_locks(
        {make_inode_lock(file_id_), make_names_lock(file_id_), make_grants_lock(file_id_)}));
    HLFS_CO_TRY(co_await prepare_repair());
    request_.record_reply();
    transaction_.commit();
    co_return Status{};
  }

 private:
  Task<Status> prepare_repair() {
    switch (message_.other_repair_case()) {
      case proto::ReconcileName::kNewName:
        return replace_name();
      case proto::ReconcileName::kRenewPointers:
        return renew_pointers();
      case proto::ReconcileName::kDiscardDuplicate:
        return discard_duplicate();
      case proto::ReconcileName::kEraseForward:
        return erase_forward();
      case proto::ReconcileName::kRangeShard:
        return drop_range();
      case proto::ReconcileName::OTHER_REPAIR_NOT_SET:
        break;
    }
    return reconcile_entry();
  }

  // The prepare fails if the entry agrees with the name set.
  Task<Status> reconcile_entry() {
    const proto::NameReference& name = message_.name();
    HLFS_CO_TRY(validate_name(name.name()));
    const Result<Inode> inode = locate_inode(shard_, rows_, file_id_);
    if (!inode && !has_error(inode, ErrorCode::kFileDeleted)) co_return Failure(inode.error());
    proto::Action action = inode && check_name(rows_, file_id_, name)
                               ? make_put_entry(name, inode->make_entry(shard_.id), /*may_replace=*/false)
                               : make_remove_entry(file_id_, name);
    HLFS_CO_TRY(co_await transaction_.prepare(ShardId{name.holder_hint()}, std::move(action)));
    // The locks do not prevent the creation of a file with this id.
    if (!inode && Inode::find(rows_, file_id_)) co_return make_error(ErrorCode::kConflict);
    co_return Status{};
  }

  // Locks the parents above `name`, and returns whether they lead to the root without passing the file.
  Task<Result<bool>> lock_ancestors(const proto::NameReference& name) {
    std::set<FileId> visited_ids{file_id_};
    for (FileId directory_id{name.directory_id()}; directory_id != kRootId;) {
      if (directory_id == 0 || !visited_ids.insert(directory_id).second) co_return false;
      proto::Action action;
      action.mutable_lock_parent()->set_directory_id(directory_id);
      HLFS_CO_TRY_ASSIGN(const PrepareResult parent,
                         co_await transaction_.prepare(shard_.router.guess_home(directory_id), std::move(action)));
      directory_id = FileId{parent.result.parent_id()};
    }
    co_return true;
  }

  // Uses a transaction that aborts, because one with a failed prepare cannot commit.
  Task<Result<bool>> has_entry(const proto::NameReference& name) {
    Transaction probe(coordinator_, request_);
    const Result<PrepareResult> result =
        co_await probe.prepare(ShardId{name.holder_hint()}, make_remove_entry(file_id_, name));
    if (!result && !has_error(result, ErrorCode::kStaleEntry)) co_return Failure(result.error());
    co_return result.has_value();
  }

  Task<Status> replace_name() {
    const proto::NameReference& name = message_.name();
    const proto::NameReference& new_name = message_.new_name();
    HLFS_CO_TRY(validate_name(new_name.name()));
    HLFS_CO_TRY_ASSIGN(const Inode inode, locate_named_inode(shard_, rows_, file_id_, &name));
    if (check_name(rows_, file_id_, new_name)) co_return make_error(ErrorCode::kExists);
    HLFS_CO_TRY_ASSIGN(const bool has_old_entry, co_await has_entry(name));
    if (has_old_entry) {
      HLFS_CO_TRY_ASSIGN(const bool is_connected, co_await lock_ancestors(name));
      if (is_connected) co_return make_error(ErrorCode::kStaleEntry, "name is consistent and connected to the root");
      HLFS_CO_TRY(co_await transaction_.prepare(ShardId{name.holder_hint()}, make_remove_entry(file_id_, name)));
    }
    HLFS_CO_TRY_ASSIGN(const bool is_new_name_connected, co_await lock_ancestors(new_name));
    if (!is_new_name_connected) co_return make_error(ErrorCode::kStaleEntry, "new_name is not connected to the root");
    HLFS_CO_TRY_ASSIGN(
        const PrepareResult target,
        co_await transaction_.prepare(ShardId{new_name.holder_hint()},
                                      make_put_entry(new_name, inode.make_entry(shard_.id), /*may_replace=*/true)));
    if (target.result.has_replaced_entry() && target.result.replaced_entry().file_id() != file_id_)
      co_return make_error(ErrorCode::kExists);
    proto::Action action;
    proto::Action::ChangeNames& change = *action.mutable_change_names();
    change.set_file_id(file_id_);
    change.set_generation(inode.row.generation());
    *change.mutable_source() = name;
    change.set_removes_source(true);
    *change.mutable_target() = new_name;
    HLFS_CO_TRY(co_await transaction_.prepare_locally(action));
    co_return Status{};
  }

  Result<Inode> find_inode_with_generation(uint64_t generation) {
    std::optional<Inode> inode = Inode::find(rows_, file_id_);
    if (inode && inode->row.generation() == generation) return std::move(*inode);
    return make_error(ErrorCode::kStaleEntry, "shard {} has no inode with generation={}", shard_.id, generation);
  }

  Task<Status> renew_pointers() {
    const proto::ReconcileName::RenewPointers& renewal = message_.renew_pointers();
    if (renewal.new_generation() <= renewal.generation() || renewal.new_generation() > UINT32_MAX)
      co_return make_error(ErrorCode::kInvalidArgument, "new_generation must exceed generation and fit 32 bits");
    HLFS_CO_TRY_ASSIGN(Inode inode, find_inode_with_generation(renewal.generation()));
    if (const ShardId birth_shard = get_birth_shard(file_id_); birth_shard == shard_.id) {
      rows_.erase(make_forward_key(file_id_));
    } else {
      proto::Action action;
      proto::Action::SetForward& forward = *action.mutable_group()->add_actions()->mutable_set_forward();
      forward.set_file_id(file_id_);
      forward.mutable_forward()->set_home(shard_.id);
      forward.mutable_forward()->set_generation(renewal.new_generation());
      HLFS_CO_TRY(co_await transaction_.prepare(birth_shard, std::move(action)));
    }
    if (inode.row.arrival_index() != 0) rows_.dequeue(Queue::kRepair, {inode.row.arrival_index(), file_id_});
    inode.row.set_generation(renewal.new_generation());
    inode.row.set_arrival_index(rows_.get_next_index());
    inode.save(rows_);
    rows_.enqueue(Queue::kRepair, {inode.row.arrival_index(), file_id_});
    co_return Status{};
  }

  // Waits for an intent that installs the inode on `shard`.
  Task<Result<bool>> has_remote_inode(ShardId shard) {
    if (shard == shard_.id) co_return make_error(ErrorCode::kInvalidArgument, "home={} is this shard", shard);
    ShardCall call = shard_.router.make_call(kPeerTimeout);
    call.request.mutable_get_attributes()->set_file_id(file_id_);
    const ShardResult reply = co_await shard_.router.call_shard(shard, call);
    if (has_error(reply, ErrorCode::kMoved) || has_error(reply, ErrorCode::kFileDeleted)) co_return false;
    if (!reply) co_return Failure(reply.error());
    co_return true;
  }

  Task<Status> discard_duplicate() {
    const proto::ReconcileName::DiscardDuplicate& discard = message_.discard_duplicate();
    HLFS_CO_TRY_ASSIGN(Inode inode, find_inode_with_generation(discard.generation()));
    if (!inode.has_name() || inode.get_attributes().change_time() != discard.change_time())
      co_return make_error(ErrorCode::kStaleEntry, "the inode has changed after change_time={}", discard.change_time());
    HLFS_CO_TRY_ASSIGN(const bool is_duplicate, co_await has_remote_inode(ShardId{discard.home().home()}));
    if (!is_duplicate) co_return make_error(ErrorCode::kStaleEntry, "home={} has no inode", discard.home().home());
    erase_file(shard_, rows_, inode);
    update_placement(shard_, rows_, file_id_, 0);
    if (get_birth_shard(file_id_) == shard_.id) rows_.put(make_forward_key(file_id_), discard.home());
    co_return Status{};
  }

  // Every move needs the inode lock of the birth shard, so none commits meanwhile.
  Task<Status> erase_forward() {
    const auto forward = rows_.get<proto::Forward>(make_forward_key(file_id_));
    if (!forward) co_return make_error(ErrorCode::kStaleEntry, "shard {} has no forward row", shard_.id);
    HLFS_CO_TRY_ASSIGN(const bool has_inode, co_await has_remote_inode(ShardId{forward->home()}));
    if (has_inode) co_return make_error(ErrorCode::kStaleEntry, "home={} has the inode", forward->home());
    rows_.erase(make_forward_key(file_id_));
    co_return Status{};
  }

  Task<Status> drop_range() {
    const Result<Inode> directory = locate_inode(shard_, rows_, file_id_);
    if (!directory && !has_error(directory, ErrorCode::kFileDeleted)) co_return Failure(directory.error());
    if (directory && directory->has_name()) co_return make_error(ErrorCode::kStaleEntry, "the directory has a name");
    proto::Action action;
    action.mutable_drop_range()->set_directory_id(file_id_);
    HLFS_CO_TRY(co_await transaction_.prepare(ShardId{message_.range_shard()}, std::move(action)));
    // The locks do not prevent the creation of a directory with this id.
    if (!directory && Inode::find(rows_, file_id_)) co_return make_error(ErrorCode::kConflict);
    co_return Status{};
  }

  NamespaceShard& shard_;
  Coordinator& coordinator_;
  Request& request_;
  Batch& rows_ = request_.rows;
  const proto::ReconcileName& message_ = request_.message.reconcile_name();
  const FileId file_id_{message_.file_id()};
  Transaction transaction_;
};

}  // namespace

Task<Status> handle_reconcile_name(NamespaceShard& shard, Coordinator& coordinator, Request& request) {
  if (request.call.get_role() < Role::kAdministrator) {
    co_return make_error(ErrorCode::kUnauthenticated, "ReconcileName needs the administrator key");
  }
  // A missing entry would match file_id=0.
  if (request.message.reconcile_name().file_id() == 0)
    co_return make_error(ErrorCode::kInvalidArgument, "file_id must not be 0");
  Reconciliation reconciliation(shard, coordinator, request);
  co_return co_await reconciliation.run_transaction();
}

}  // namespace hlfs
