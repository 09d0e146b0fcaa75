#include "namespace/name_changes.h"

#include "common/event_counter.h"
#include "namespace/ancestor_locks.h"
#include "namespace/content.h"
#include "namespace/inode.h"
#include "namespace/sender_confirmation.h"
#include "namespace/widening_triggers.h"
#include "namespace/write_delegations.h"
#include "transaction/transaction.h"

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

proto::Action make_remove_name(const proto::Entry& entry, const proto::NameReference& name) {
  proto::Action action;
  action.mutable_remove_name()->set_file_id(entry.file_id());
  action.mutable_remove_name()->set_is_directory(entry.type() == proto::FILE_TYPE_DIRECTORY);
  *action.mutable_remove_name()->mutable_name() = name;
  return action;
}

// Returns the actions that drop the ranges of a directory whose RemoveName action gave `removal`.
std::vector<AddressedAction> make_range_drops(FileId directory_id, const proto::ActionResult& removal) {
  std::vector<AddressedAction> drops;
  for (const proto::Grant& grant : removal.grants()) {
    drops.emplace_back(grant.shard(), proto::Action()).second.mutable_drop_range()->set_directory_id(directory_id);
  }
  return drops;
}

Task<Result<Inode>> wait_for_named_inode(Coordinator& coordinator, Request& request, FileId file_id,
                                         const proto::NameReference* source) {
  Shard& shard = coordinator.get_shard();
  // The reply has the link count, which a recovery could still change after the end of that client.
  if (coordinator.get_decision_order().has_other_client(file_id, request.message.client_id())) {
    const std::optional<Inode> inode = Inode::find(request.rows, file_id);
    if (!hides_link_count(request.message) || !inode || inode->is_directory())
      HLFS_CO_TRY(co_await shard.locks.wait_for_current_writers(make_shared_names_lock(file_id)));
  }
  // A move holds the lock only for its last step, after which prepares would be wasted.
  HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
  co_return locate_named_inode(shard, request.rows, file_id, source);
}

Task<Status> commit_operation(NamespaceShard& shard, Transaction& transaction, Request& request, FileId file_id) {
  // Lease revocations and prepares can outlast a killed sender.
  HLFS_CO_TRY(check_sender_waiting(shard, request));
  co_await transaction.commit_request(request, file_id);
  co_await shard.reach_step("operation.committed", file_id);
  co_return Status{};
}

// Changes the name set of a file together with its entries. A parallel commit locks the names first. A serial commit
// locks them only for its confirmation and its decision, so its prepares delay no move unless its target is refused.
class NameChange {
 public:
  // `source` and `target` may be null; see proto::Action::ChangeNames.
  NameChange(NamespaceShard& shard, Transaction& transaction, Request& request, const Inode& inode,
             const proto::NameReference* source, bool removes_source, const proto::NameReference* target)
      : shard_(shard),
        transaction_(transaction),
        request_(request),
        file_id_(inode.get_id()),
        has_several_names_(inode.row.attributes().link_count() > 1),
        is_directory_(inode.is_directory()),
        is_parallel_(source != nullptr && !shard.active_moves.contains(file_id_)) {
    proto::Action::ChangeNames& change = *action_.mutable_change_names();
    change.set_file_id(file_id_);
    change.set_generation(inode.row.generation());
    if (source != nullptr) *change.mutable_source() = *source;
    change.set_removes_source(removes_source);
    if (target != nullptr) *change.mutable_target() = *target;
    if (request.message.has_delegation_change()) *change.mutable_delegation_change() = get_delegation_change(request);
    if (is_directory_) return;
    transaction.set_provisional_hook([this] {
      provisional_change_ = shard_.link_count_order.add_provisional_change(file_id_, request_.message.client_id());
    });
  }

  // For an operation that may fail although no action of prepare_entries() fails or has a result.
  void require_serial_commit() { is_parallel_ = false; }

  Task<Result<std::vector<PrepareResult>>> prepare_entries(std::vector<AddressedAction> actions) {
    if (!is_parallel_) co_return co_await prepare_serially(std::move(actions));
    HLFS_CO_TRY(co_await transaction_.prepare_locally(action_));
    std::optional<Task<Status>> confirmation;
    if (!is_directory_ && hides_link_count(request_.message)) {
      // A change that is pending during its prepares delays the observers, and cannot be overtaken beside an older one.
      const bool is_shared = has_several_names_ || request_.message.has_link();
      if (shard_.link_count_order.has_observers(file_id_) || (is_shared && transaction_.has_slow_participant(actions)))
        co_return co_await transaction_.prepare_all(std::move(actions));
      if (needs_confirmation(shard_, request_)) confirmation = confirm_during_prepares();
    }
    co_return co_await transaction_.prepare_with_provisional_record(std::move(actions), request_, file_id_,
                                                                    has_several_names_, std::move(confirmation));
  }
  Task<Result<std::vector<PrepareResult>>> prepare_entry(AddressedAction action) {
    std::vector<AddressedAction> actions;
    actions.push_back(std::move(action));
    return prepare_entries(std::move(actions));
  }

  // After a success, the inode is on this shard, where the prepared entries say, until the decision.
  Task<Status> begin_decision() {
    co_await shard_.reach_step("operation.prepared", file_id_);
    if (is_parallel_) co_return Status{};
    // Without a source, no lock keeps the file's last name, so the decision must not wait for a confirmation.
    if (!action_.change_names().has_source() || needs_confirmation(shard_, request_))
      HLFS_CO_TRY(co_await confirm_change());
    HLFS_CO_TRY(co_await transaction_.acquire_locks({make_inode_lock(file_id_)}));
    HLFS_CO_TRY(co_await transaction_.prepare_locally(action_));
    co_return Status{};
  }

  Task<Status> commit_change() {
    // The confirmation of a late intent must follow it.
    if (is_parallel_ && request_.requires_confirmation && request_.reservation) discard_confirmation();
    // A snapshot since the confirmation may have a change that overtook this one after the end of its client.
    if (request_.reservation && confirmed_marker_count_ != shard_.accesses.get_marker_count()) discard_confirmation();
    if (needs_confirmation(shard_, request_)) HLFS_CO_TRY(co_await confirm_change());
    co_return co_await commit_operation(shard_, transaction_, request_, file_id_);
  }

 private:
  void discard_confirmation() {
    count_event<"sender.confirmation_repeated">();
    request_.reservation.reset();
    reservation_ = {};
  }

  Task<Status> confirm_during_prepares() {
    count_event<"sender.probed_during_prepares">();
    HLFS_CO_TRY(co_await confirm_change());
    co_return check_sender_waiting(shard_, request_);
  }

  Task<Status> confirm_change() {
    Task<Status> confirmation = is_directory_ ? confirm_sender(shard_, request_) : confirm_file_change();
    HLFS_CO_TRY(co_await confirmation);
    confirmed_marker_count_ = shard_.accesses.get_marker_count();
    co_return Status{};
  }

  Task<Status> confirm_file_change() {
    LinkCountOrder& order = shard_.link_count_order;
    HLFS_CO_TRY(co_await order.wait_until_may_reserve(file_id_, request_.message.client_id()));
    // The change commutes with the others only while none of them can add, remove or link its source.
    if (const proto::Action::ChangeNames& change = action_.change_names(); !is_parallel_ && change.has_source())
      HLFS_CO_TRY(
          co_await transaction_.acquire_locks({make_name_lock(file_id_, change.source(), !change.removes_source())}));
    reservation_ = order.add_reservation(file_id_, request_.message.client_id());
    co_return co_await confirm_sender(shard_, request_, file_id_);
  }

  // A refused PutEntry leaves no lock, and the file may have lacked the source at that instant, even if it has it
  // again. Only a repetition under the source's lock gives an error that describes both names.
  Task<Result<std::vector<PrepareResult>>> prepare_serially(std::vector<AddressedAction> actions) {
    Result<std::vector<PrepareResult>> results = co_await transaction_.prepare_all(actions);
    const bool is_target_refused = has_error(results, ErrorCode::kExists) || has_error(results, ErrorCode::kNoSpace);
    if (!is_target_refused || !action_.change_names().has_source()) co_return results;
    HLFS_CO_TRY(co_await transaction_.prepare_locally(action_));
    std::erase_if(actions, [](const AddressedAction& action) { return !action.second.has_put_entry(); });
    HLFS_CO_TRY(co_await transaction_.prepare_all(std::move(actions)));
    co_return make_error(ErrorCode::kConflict, "the target for file_id={} has changed since its refusal", file_id_);
  }

  NamespaceShard& shard_;
  Transaction& transaction_;
  Request& request_;
  FileId file_id_;
  bool has_several_names_;
  bool is_directory_;
  bool is_parallel_;
  proto::Action action_;
  uint64_t confirmed_marker_count_ = 0;  // At the end of the latest confirmation.
  // In the LinkCountOrder, until the decision.
  ScopeGuard provisional_change_;
  ScopeGuard reservation_;
};

Task<Status> prepare_replacement(Transaction& transaction, const proto::Entry& renamed, const proto::Entry& replaced,
                                 const proto::NameReference& target) {
  const bool replaces_directory = replaced.type() == proto::FILE_TYPE_DIRECTORY;
  if (replaces_directory != (renamed.type() == proto::FILE_TYPE_DIRECTORY)) {
    co_return make_error(replaces_directory ? ErrorCode::kIsDirectory : ErrorCode::kNotDirectory);
  }
  HLFS_CO_TRY_ASSIGN(const PrepareResult removal,
                     co_await transaction.prepare(ShardId{replaced.home()}, make_remove_name(replaced, target)));
  HLFS_CO_TRY(co_await transaction.prepare_all(make_range_drops(FileId{replaced.file_id()}, removal.result)));
  co_return Status{};
}

Task<Status> remove_directory(NamespaceShard& shard, Transaction& transaction, Request& request,
                              const proto::Entry& entry) {
  const proto::NameReference& name = request.message.remove().name();
  const FileId directory_id{entry.file_id()};
  shard.leases.release(directory_id, request.message.client_id(), request.message.lease_release_time());
  // Revokes the leases before any other prepare, and locks the grants until the decision.
  proto::Action action = make_remove_name(entry, name);
  HLFS_CO_TRY_ASSIGN(const proto::ActionResult removal, co_await transaction.prepare_locally(action));
  std::vector<AddressedAction> actions = make_range_drops(directory_id, removal);
  actions.insert(actions.begin(), make_remove_entry(name, directory_id));
  HLFS_CO_TRY(co_await transaction.prepare_with_provisional_record(std::move(actions), request, directory_id, false));
  co_await shard.reach_step("operation.prepared", directory_id);
  if (needs_confirmation(shard, request)) HLFS_CO_TRY(co_await confirm_sender(shard, request));
  co_return co_await commit_operation(shard, transaction, request, directory_id);
}

}  // namespace

Task<Status> handle_link(NamespaceShard& shard, Coordinator& coordinator, Request& request) {
  const proto::Link& message = request.message.link();
  const FileId file_id{message.file_id()};
  const proto::NameReference* source = message.has_source() ? &message.source() : nullptr;
  HLFS_CO_TRY(validate_name(message.target().name()));
  HLFS_CO_TRY_ASSIGN(const Inode planned_inode, co_await wait_for_named_inode(coordinator, request, file_id, source));
  if (planned_inode.is_directory()) co_return make_error(ErrorCode::kNotPermitted, "cannot hard-link a directory");
  HLFS_CO_TRY(check_free_space(shard));
  // A client that has cached the file's id sends no lookup.
  if (source != nullptr && source->holder_hint() == shard.id) {
    const FileId directory_id{source->directory_id()};
    shard.widening.count_request(directory_id, hash_name(directory_id, source->name()));
  }

  Transaction transaction(coordinator, request);
  NameChange change(shard, transaction, request, planned_inode, source, false, &message.target());
  HLFS_CO_TRY_ASSIGN(
      const std::vector<PrepareResult> results,
      co_await change.prepare_entry(make_put_entry(message.target(), planned_inode.make_entry(shard.id), false)));
  HLFS_CO_TRY(co_await change.begin_decision());
  if (shard.active_moves.contains(file_id)) {
    count_event<"race.link_during_move">();
    if (results[0].shard != shard.id && results[0].shard != shard.active_moves.get_move(file_id).destination)
      count_event<"race.third_server_link_during_move">();
  }
  co_return co_await change.commit_change();
}

Task<Status> handle_remove(NamespaceShard& shard, Coordinator& coordinator, Request& request) {
  const proto::Remove& message = request.message.remove();
  const FileId file_id{message.file_id()};
  HLFS_CO_TRY_ASSIGN(const Inode planned_inode,
                     co_await wait_for_named_inode(coordinator, request, file_id, &message.name()));
  if (planned_inode.is_directory() != message.is_directory()) {
    co_return make_error(message.is_directory() ? ErrorCode::kNotDirectory : ErrorCode::kIsDirectory);
  }

  Transaction transaction(coordinator, request);
  if (message.is_directory())
    co_return co_await remove_directory(shard, transaction, request, planned_inode.make_entry(shard.id));
  NameChange change(shard, transaction, request, planned_inode, &message.name(), true, nullptr);
  HLFS_CO_TRY(co_await change.prepare_entry(make_remove_entry(message.name(), file_id)));
  HLFS_CO_TRY(co_await change.begin_decision());
  if (shard.active_moves.contains(file_id)) count_event<"race.unlink_during_move">();
  co_return co_await change.commit_change();
}

Task<Status> handle_rename(NamespaceShard& shard, Coordinator& coordinator, Request& request) {
  const proto::Rename& message = request.message.rename();
  const FileId file_id{message.file_id()};
  HLFS_CO_TRY(validate_name(message.target().name()));
  Result<Inode> planned_inode = co_await wait_for_named_inode(coordinator, request, file_id, &message.source());
  if (has_error(planned_inode, ErrorCode::kMoved)) count_event<"race.rename_after_move">();
  if (!planned_inode) co_return Failure(std::move(planned_inode.error()));
  const proto::Entry entry = planned_inode->make_entry(shard.id);

  // 1. Revoke the leases of a directory before any lock is taken, because a client may not answer.
  ScopeGuard lease_revocation;
  if (planned_inode->is_directory()) {
    shard.leases.release(file_id, request.message.client_id(), request.message.lease_release_time());
    lease_revocation = co_await shard.leases.revoke(file_id);
  }

  // 2. Lock both entries, and the ancestors if a directory gets another parent. The source comes first, because the
  // other errors hold only while it names the file.
  Transaction transaction(coordinator, request);
  NameChange change(shard, transaction, request, *planned_inode, &message.source(), true, &message.target());
  if (message.expected_target_id() != 0) change.require_serial_commit();
  std::vector<AddressedAction> actions;
  actions.push_back(make_remove_entry(message.source(), file_id));
  actions.push_back(make_put_entry(message.target(), entry, !message.no_replace()));
  std::optional<AncestorLocks> ancestors;
  if (planned_inode->is_directory() && message.source().directory_id() != message.target().directory_id()) {
    ancestors.emplace(shard.router, message).start_round(actions);
    if (!ancestors->expects_success()) change.require_serial_commit();
  }
  HLFS_CO_TRY_ASSIGN(const std::vector<PrepareResult> results, co_await change.prepare_entries(std::move(actions)));
  if (ancestors) {
    HLFS_CO_TRY_ASSIGN(const bool has_cycle, co_await ancestors->finish_rounds(transaction, results));
    if (has_cycle) {
      count_event<"rename.cycle_refused">();
      co_return make_error(ErrorCode::kInvalidArgument, "cannot move a directory into its own subtree");
    }
  }

  // 3. Remove the target name from the file that has it.
  if (const proto::ActionResult& target = results[1].result; target.has_replaced_entry()) {
    if (target.replaced_entry().file_id() != file_id) {
      // The request has no contact for the home of the replaced file, which also answers for that name.
      request.requires_confirmation = true;
      HLFS_CO_TRY(co_await prepare_replacement(transaction, entry, target.replaced_entry(), message.target()));
    }
    request.reply.mutable_rename()->set_replaced_file_id(target.replaced_entry().file_id());
  }
  if (message.has_expected_target_id() && message.expected_target_id() != request.reply.rename().replaced_file_id()) {
    co_return make_error(ErrorCode::kUnexpectedFile, "the target does not refer to expected_target_id={}",
                         message.expected_target_id());
  }

  // 4. Decide.
  HLFS_CO_TRY(co_await change.begin_decision());
  if (request.reply.rename().replaced_file_id() == file_id) {
    *request.reply.mutable_attributes() = Inode::find(request.rows, file_id)->get_attributes();
    co_return Status{};
  }
  if (shard.active_moves.contains(file_id)) count_event<"race.rename_during_move">();
  co_return co_await change.commit_change();
}

}  // namespace hlfs
