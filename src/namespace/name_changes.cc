#include "namespace/name_changes.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

AddressedAction make_put_entry(const proto::NameReference& name, proto::Entry entry, bool may_replace) {
  AddressedAction addressed{ShardId{name.holder_hint()}, {}};
  proto::Action::PutEntry& action = *addressed.second.mutable_put_entry();
  *action.mutable_name() = name;
  *action.mutable_entry() = std::move(entry);
  action.set_may_replace(may_replace);
  return addressed;
}

AddressedAction make_remove_entry(const proto::NameReference& name, FileId file_id) {
  AddressedAction addressed{ShardId{name.holder_hint()}, {}};
  *addressed.second.mutable_remove_entry()->mutable_name() = name;
  addressed.second.mutable_remove_entry()->set_file_id(file_id);
  return addressed;
}

// Prepares the removal of `name` from the name set of `entry`'s file. Returns the actions that drop a directory's
// ranges, which the caller must prepare too.
Task<Result<std::vector<AddressedAction>>> prepare_name_removal(Transaction& transaction, const proto::Entry& entry,
                                                                const proto::NameReference& name) {
  proto::Action action;
  action.mutable_remove_name()->set_file_id(entry.file_id());
  action.mutable_remove_name()->set_is_directory(entry.type() == proto::FILE_TYPE_DIRECTORY);
  *action.mutable_remove_name()->mutable_name() = name;
  HLFS_CO_TRY_ASSIGN(const PrepareResult removal,
                     co_await transaction.prepare(ShardId{entry.home()}, std::move(action)));
  std::vector<AddressedAction> drops;
  for (const proto::Grant& grant : removal.result.grants()) {
    drops.emplace_back(grant.shard(), proto::Action()).second.mutable_drop_range()->set_directory_id(entry.file_id());
  }
  co_return drops;
}

// Returns the inode if it is here and has the name `source`, or any name if `source` is null.
Result<Inode> locate_named_inode(Shard& shard, Batch& rows, FileId file_id, const proto::NameReference* source) {
  HLFS_TRY_ASSIGN(Inode inode, locate_inode(shard, rows, file_id));
  if (source != nullptr) HLFS_TRY(check_name(rows, file_id, *source));
  if (!inode.has_name()) return make_error(ErrorCode::kNotFound);
  return inode;
}

Task<Result<Inode>> wait_for_named_inode(Shard& shard, Batch& rows, FileId file_id,
                                         const proto::NameReference* source) {
  // A move holds the lock only for its last step, after which prepares would be wasted.
  HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
  co_return locate_named_inode(shard, rows, file_id, source);
}

// Locks the inode for the decision, and checks that it is still where the prepared entries say.
Task<Result<Inode>> begin_decision(Shard& shard, Transaction& transaction, Request& request, const proto::Entry& entry,
                                   const proto::NameReference* source) {
  const FileId file_id{entry.file_id()};
  co_await shard.reach_step("operation.prepared", file_id);
  HLFS_CO_TRY(co_await transaction.acquire_locks({make_inode_lock(file_id)}));
  Result<Inode> inode = locate_named_inode(shard, request.rows, file_id, source);
  if (has_error(inode, ErrorCode::kMoved)) count_event<"race.move_committed_during_name_change">();
  if (inode && inode->row.generation() != entry.generation()) {
    count_event<"race.inode_returned_during_name_change">();
    co_return make_error(ErrorCode::kConflict);
  }
  if (inode) inode->record_change(request.get_time());
  co_return inode;
}

Task<Status> finish_decision(Shard& shard, Transaction& transaction, Request& request, Inode& inode) {
  const FileId file_id = inode.get_id();
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  request.record_reply();
  transaction.commit();
  co_await shard.reach_step("operation.committed", file_id);
  co_return Status{};
}

// Fails with kInvalidArgument if `directory_id` is `ancestor_id` or lies below it. The caller has locked the ancestry.
Task<Status> check_not_descendant(Shard& shard, FileId directory_id, FileId ancestor_id) {
  while (directory_id != kRootId) {
    if (directory_id == ancestor_id) {
      count_event<"rename.cycle_refused">();
      co_return make_error(ErrorCode::kInvalidArgument, "cannot move a directory into its own subtree");
    }
    ShardCall call = shard.router.make_call(kPeerTimeout);
    call.request.mutable_get_attributes()->set_file_id(directory_id);
    const ShardResult reply = co_await shard.router.call_home(directory_id, call);
    if (!reply && reply.error().code != ErrorCode::kFileDeleted) co_return Failure(reply.error());
    if (reply && reply->attributes().type() != proto::FILE_TYPE_DIRECTORY)
      co_return make_error(ErrorCode::kNotDirectory);
    // The target directory has been removed, which the target's prepare reports.
    if (!reply || reply->attributes().link_count() == 0) break;
    directory_id = FileId{reply->attributes().parent_id()};
  }
  co_return Status{};
}

Task<Status> prepare_parent_change(Shard& shard, Transaction& transaction, const proto::Rename& message) {
  proto::Action action;
  action.mutable_lock_ancestry();
  HLFS_CO_TRY(co_await transaction.prepare(get_birth_shard(kRootId), std::move(action)));
  co_return co_await check_not_descendant(shard, FileId{message.target().directory_id()}, FileId{message.file_id()});
}

Task<Status> prepare_replacement(Transaction& transaction, const proto::Entry& renamed, const proto::Entry& replaced,
                                 const proto::NameReference& target) {
  const bool replaces_directory = replaced.type() == proto::FILE_TYPE_DIRECTORY;
  if (replaces_directory != (renamed.type() == proto::FILE_TYPE_DIRECTORY)) {
    co_return make_error(replaces_directory ? ErrorCode::kIsDirectory : ErrorCode::kNotDirectory);
  }
  HLFS_CO_TRY_ASSIGN(std::vector<AddressedAction> drops, co_await prepare_name_removal(transaction, replaced, target));
  HLFS_CO_TRY(co_await transaction.prepare_all(std::move(drops)));
  co_return Status{};
}

Task<Status> remove_directory(Shard& shard, Transaction& transaction, Request& request, const proto::Entry& entry) {
  const proto::NameReference& name = request.message.remove().name();
  const FileId directory_id{entry.file_id()};
  // Revokes the leases before any other prepare, and locks the grants until the decision.
  HLFS_CO_TRY_ASSIGN(std::vector<AddressedAction> actions, co_await prepare_name_removal(transaction, entry, name));
  actions.insert(actions.begin(), make_remove_entry(name, directory_id));
  HLFS_CO_TRY(co_await transaction.prepare_all(std::move(actions)));
  HLFS_CO_TRY_ASSIGN(Inode directory, co_await begin_decision(shard, transaction, request, entry, &name));
  directory.get_attributes().set_link_count(0);  // For the reply; the prepared action writes the row.
  co_return co_await finish_decision(shard, transaction, request, directory);
}

}  // namespace

Task<Status> handle_link(Coordinator& coordinator, Request& request) {
  Shard& shard = coordinator.get_shard();
  const proto::Link& message = request.message.link();
  const FileId file_id{message.file_id()};
  const proto::NameReference* source = message.has_source() ? &message.source() : nullptr;
  HLFS_CO_TRY(validate_name(message.target().name()));
  HLFS_CO_TRY_ASSIGN(const Inode planned_inode, co_await wait_for_named_inode(shard, request.rows, file_id, source));
  if (planned_inode.is_directory()) co_return make_error(ErrorCode::kNotPermitted, "cannot hard-link a directory");
  HLFS_CO_TRY(check_free_space(shard));

  Transaction transaction(coordinator, request);
  const proto::Entry entry = planned_inode.make_entry(shard.id);
  auto [holder, action] = make_put_entry(message.target(), entry, false);
  HLFS_CO_TRY_ASSIGN(const PrepareResult target, co_await transaction.prepare(holder, std::move(action)));
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await begin_decision(shard, transaction, request, entry, source));
  if (const auto move = shard.active_moves.find(file_id); move != shard.active_moves.end()) {
    count_event<"race.link_during_move">();
    if (target.shard != shard.id && target.shard != move->second.destination)
      count_event<"race.third_server_link_during_move">();
  }
  add_name(request.rows, inode, message.target());
  inode.save(request.rows);
  co_return co_await finish_decision(shard, transaction, request, inode);
}

Task<Status> handle_remove(Coordinator& coordinator, Request& request) {
  Shard& shard = coordinator.get_shard();
  const proto::Remove& message = request.message.remove();
  const FileId file_id{message.file_id()};
  HLFS_CO_TRY_ASSIGN(const Inode planned_inode,
                     co_await wait_for_named_inode(shard, request.rows, file_id, &message.name()));
  if (planned_inode.is_directory() != message.is_directory()) {
    co_return make_error(message.is_directory() ? ErrorCode::kNotDirectory : ErrorCode::kIsDirectory);
  }

  Transaction transaction(coordinator, request);
  const proto::Entry entry = planned_inode.make_entry(shard.id);
  if (message.is_directory()) co_return co_await remove_directory(shard, transaction, request, entry);
  auto [holder, action] = make_remove_entry(message.name(), file_id);
  HLFS_CO_TRY(co_await transaction.prepare(holder, std::move(action)));
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await begin_decision(shard, transaction, request, entry, &message.name()));
  if (shard.active_moves.contains(file_id)) count_event<"race.unlink_during_move">();
  remove_name(shard, request.rows, inode, message.name());
  co_return co_await finish_decision(shard, transaction, request, inode);
}

Task<Status> handle_rename(Coordinator& coordinator, Request& request) {
  Shard& shard = coordinator.get_shard();
  const proto::Rename& message = request.message.rename();
  const FileId file_id{message.file_id()};
  HLFS_CO_TRY(validate_name(message.target().name()));
  Result<Inode> planned_inode = co_await wait_for_named_inode(shard, request.rows, file_id, &message.source());
  if (has_error(planned_inode, ErrorCode::kMoved)) count_event<"race.rename_after_move">();
  if (!planned_inode) co_return Failure(std::move(planned_inode.error()));
  const proto::Entry entry = planned_inode->make_entry(shard.id);

  // 1. For a directory: revoke its leases, and check the ancestry if it gets another parent.
  ScopeGuard lease_revocation;
  Transaction transaction(coordinator, request);
  Status ancestry_status;
  if (planned_inode->is_directory()) {
    lease_revocation = co_await shard.leases.revoke(file_id);
    if (message.source().directory_id() != message.target().directory_id()) {
      ancestry_status = co_await prepare_parent_change(shard, transaction, message);
      if (!has_error(ancestry_status, ErrorCode::kInvalidArgument)) HLFS_CO_TRY(ancestry_status);
    }
  }

  // 2. Lock both entries. The source comes first, because the other errors hold only while it names the file.
  std::vector<AddressedAction> actions;
  actions.push_back(make_remove_entry(message.source(), file_id));
  if (ancestry_status) actions.push_back(make_put_entry(message.target(), entry, !message.no_replace()));
  HLFS_CO_TRY_ASSIGN(const std::vector<PrepareResult> results, co_await transaction.prepare_all(std::move(actions)));
  HLFS_CO_TRY(ancestry_status);

  // 3. Remove the target name from the file that has it.
  if (const proto::ActionResult& target = results.back().result; target.has_replaced_entry()) {
    if (target.replaced_entry().file_id() != file_id) {
      HLFS_CO_TRY(co_await prepare_replacement(transaction, entry, target.replaced_entry(), message.target()));
    }
    *request.reply.mutable_entry() = target.replaced_entry();
  }
  if (message.has_expected_target_id() && message.expected_target_id() != request.reply.entry().file_id()) {
    co_return make_error(ErrorCode::kUnexpectedFile, "the target does not refer to expected_target_id={}",
                         message.expected_target_id());
  }

  // 4. Decide.
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await begin_decision(shard, transaction, request, entry, &message.source()));
  if (request.reply.entry().file_id() == file_id) {
    *request.reply.mutable_attributes() = Inode::find(request.rows, file_id)->get_attributes();
    co_return Status{};
  }
  if (shard.active_moves.contains(file_id)) count_event<"race.rename_during_move">();
  add_name(request.rows, inode, message.target());
  remove_name(shard, request.rows, inode, message.source());
  co_return co_await finish_decision(shard, transaction, request, inode);
}

}  // namespace hlfs
