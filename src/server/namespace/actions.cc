#include "namespace/actions.h"

#include "common/event_counter.h"
#include "namespace/entries.h"
#include "namespace/grants.h"
#include "namespace/inode.h"
#include "namespace/sender_confirmation.h"
#include "namespace/widening_triggers.h"
#include "namespace/write_delegations.h"

namespace hlfs {
namespace {

// `name` has passed a prepare.
EntryAddress get_address(const proto::NameReference& name) { return EntryAddress::create(name).value(); }

// The source of a link is shared, so that links of one file pipeline. Without a source, a link commits serially.
LockSet make_name_locks(const proto::Action::ChangeNames& change) {
  LockSet locks;
  const FileId file_id{change.file_id()};
  if (change.has_source()) locks.push_back(make_name_lock(file_id, change.source(), !change.removes_source()));
  if (change.has_target()) locks.push_back(make_name_lock(file_id, change.target(), false));
  return locks;
}

void apply_change_names(NamespaceShard& shard, const proto::Action::ChangeNames& change, Timestamp time, Batch& rows) {
  Inode inode = Inode::find(rows, FileId{change.file_id()}).value();
  inode.record_change(time);
  apply_delegation_change(change.delegation_change(), inode);
  if (change.has_target()) add_name(rows, inode, change.target());
  if (change.has_target() && change.removes_source()) {
    if (inode.is_directory()) inode.get_attributes().set_rename_time(inode.get_attributes().change_time());
    count_renamed_bytes(rows, change.source(), change.target(), inode.get_attributes().allocated_bytes());
  }
  change.removes_source() ? remove_name(shard, rows, inode, change.source()) : inode.save(rows);
}

}  // namespace

LockSet NamespaceActions::get_locks(const proto::Action& action) {
  switch (action.kind_case()) {
    case proto::Action::kRemoveEntry:
      return {get_address(action.remove_entry().name()).get_lock()};
    case proto::Action::kPutEntry:
      return {get_address(action.put_entry().name()).get_lock()};
    case proto::Action::kRemoveName: {
      const FileId file_id{action.remove_name().file_id()};
      return {make_inode_lock(file_id), make_names_lock(file_id), make_grants_lock(file_id)};
    }
    case proto::Action::kChangeNames:
      return make_name_locks(action.change_names());
    case proto::Action::kDropRange:
      return {make_directory_lock(FileId{action.drop_range().directory_id()})};
    case proto::Action::kLockParent:
      return {
          {.domain = LockDomain::kNames, .file_id = FileId{action.lock_parent().directory_id()}, .is_shared = true}};
    default:
      return {};
  }
}

Task<Result<PreparedAction>> NamespaceActions::lock_action(proto::Action& action, LockOwner owner) {
  LockSet locks = get_locks(action);
  if (locks.empty())
    co_return make_error(ErrorCode::kInvalidArgument, "action kind {} has no subject", action.kind_case() + 0);
  PreparedAction prepared;
  HLFS_CO_TRY_ASSIGN(prepared.locks, co_await shard_.locks.acquire(std::move(locks), owner));
  co_return prepared;
}

Task<Result<PreparedAction>> NamespaceActions::prepare_action(proto::Action& action, LockOwner owner, Batch& rows) {
  switch (action.kind_case()) {
    case proto::Action::kRemoveEntry:
      return prepare_remove_entry(action, owner, rows);
    case proto::Action::kPutEntry:
      return prepare_put_entry(action, owner, rows);
    case proto::Action::kRemoveName:
      return prepare_remove_name(action, owner, rows);
    case proto::Action::kChangeNames:
      return prepare_change_names(action, owner, rows);
    case proto::Action::kDropRange:
      return prepare_drop_range(action, owner, rows);
    case proto::Action::kLockParent:
      return prepare_lock_parent(action, owner, rows);
    default:
      return lock_action(action, owner);
  }
}

Task<Result<PreparedAction>> NamespaceActions::prepare_remove_entry(proto::Action& action, LockOwner owner,
                                                                    Batch& rows) {
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(action.remove_entry().name()));
  Result<LockGuard> locks = co_await lock_entry(shard_, rows, address, EntryAccess::kUpdate, owner);
  if (!locks && locks.error().code != ErrorCode::kNotFound) co_return Failure(std::move(locks.error()));
  if (!locks || rows.get_or_default<proto::Entry>(address.key).file_id() != action.remove_entry().file_id()) {
    co_return make_error(ErrorCode::kStaleEntry);
  }
  co_return PreparedAction{.locks = std::move(*locks)};
}

Task<Result<PreparedAction>> NamespaceActions::prepare_put_entry(proto::Action& action, LockOwner owner, Batch& rows) {
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(action.put_entry().name()));
  PreparedAction prepared;
  HLFS_CO_TRY_ASSIGN(prepared.locks, co_await lock_entry(shard_, rows, address, EntryAccess::kCreate, owner));
  if (auto entry = rows.get<proto::Entry>(address.key)) {
    if (!action.put_entry().may_replace()) co_return make_error(ErrorCode::kExists);
    *prepared.result.mutable_replaced_entry() = std::move(*entry);
  } else {
    HLFS_CO_TRY(check_bucket_capacity(shard_, rows, address));
  }
  co_return prepared;
}

Task<Result<PreparedAction>> NamespaceActions::prepare_remove_name(proto::Action& action, LockOwner owner,
                                                                   Batch& rows) {
  const FileId file_id{action.remove_name().file_id()};
  ScopeGuard lease_revocation;
  if (action.remove_name().is_directory()) lease_revocation = co_await shard_.leases.revoke(file_id);
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared, co_await lock_action(action, owner));
  prepared.lease_revocation = std::move(lease_revocation);
  HLFS_CO_TRY_ASSIGN(const Inode inode, locate_inode(shard_, rows, file_id));
  HLFS_CO_TRY(check_name(rows, file_id, action.remove_name().name()));
  if (inode.is_directory()) encode_grants(read_grants(rows, file_id), *prepared.result.mutable_grants());
  co_return prepared;
}

Task<Result<PreparedAction>> NamespaceActions::prepare_change_names(proto::Action& action, LockOwner owner,
                                                                    Batch& rows) {
  const proto::Action::ChangeNames& change = action.change_names();
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared, co_await lock_action(action, owner));
  Result<Inode> inode =
      locate_named_inode(shard_, rows, FileId{change.file_id()}, change.has_source() ? &change.source() : nullptr);
  if (has_error(inode, ErrorCode::kMoved)) count_event<"race.move_committed_during_name_change">();
  if (!inode) co_return Failure(std::move(inode.error()));
  if (inode->row.generation() != change.generation()) {
    count_event<"race.inode_returned_during_name_change">();
    co_return make_error(ErrorCode::kConflict);
  }
  // The caller has recalled the leases before it took any lock. This revocation also lasts until an abort is final.
  if (inode->is_directory()) prepared.lease_revocation = co_await shard_.leases.revoke(inode->get_id());
  co_return prepared;
}

Task<Result<PreparedAction>> NamespaceActions::prepare_lock_parent(proto::Action& action, LockOwner owner,
                                                                   Batch& rows) {
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared, co_await lock_action(action, owner));
  Result<Inode> directory = co_await wait_for_readable_inode(shard_, rows, FileId{action.lock_parent().directory_id()});
  if (!directory && !has_error(directory, ErrorCode::kFileDeleted)) co_return Failure(std::move(directory.error()));
  // A wait could deadlock: the owner of the reservation takes its locks after the confirmation.
  if (!begin_anonymous_access(shard_, make_subject(SubjectKind::kParent, action.lock_parent().directory_id())))
    co_return make_error(ErrorCode::kConflict, "a change of an ancestor awaits the confirmation of its client");
  const uint64_t parent_id = directory && directory->has_name() ? directory->get_attributes().parent_id() : 0;
  if (parent_id == 0 || parent_id != action.lock_parent().expected_parent_id())
    prepared.result.set_parent_id(parent_id);
  co_return prepared;
}

Task<Result<PreparedAction>> NamespaceActions::prepare_drop_range(proto::Action& action, LockOwner owner, Batch& rows) {
  const FileId directory_id{action.drop_range().directory_id()};
  HLFS_CO_TRY_ASSIGN(PreparedAction prepared, co_await lock_action(action, owner));
  shard_.ranges.discard_pending_copies(directory_id);
  if (rows.get_or_default<proto::Range>(make_range_key(directory_id)).entry_count() > 0) {
    // The removal of an entry holds its lock during the confirmation, so no reservation matters here.
    shard_.accesses.record_takeover(make_subject(SubjectKind::kListing, directory_id));
    co_return make_error(ErrorCode::kNotEmpty);
  }
  co_return prepared;
}

void NamespaceActions::apply_action(const proto::Action& action, Timestamp time, Batch& rows) {
  if (action.has_remove_entry()) {
    change_entry(shard_, rows, get_address(action.remove_entry().name()), nullptr, time);
  } else if (action.has_put_entry()) {
    change_entry(shard_, rows, get_address(action.put_entry().name()), &action.put_entry().entry(), time);
  } else if (action.has_remove_name()) {
    Inode inode = Inode::find(rows, FileId{action.remove_name().file_id()}).value();
    inode.record_change(time);
    remove_name(shard_, rows, inode, action.remove_name().name());
  } else if (action.has_change_names()) {
    apply_change_names(shard_, action.change_names(), time, rows);
  } else if (action.has_drop_range()) {
    const FileId directory_id{action.drop_range().directory_id()};
    auto range = rows.get_or_default<proto::Range>(make_range_key(directory_id));
    range.clear_buckets();
    save_range(rows, directory_id, range);
  }
}

proto::Attributes NamespaceActions::read_attributes(FileId file_id, Batch& rows) {
  return std::move(Inode::find(rows, file_id).value().get_attributes());
}

}  // namespace hlfs
