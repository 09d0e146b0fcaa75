#include "fuse/names/name_changes.h"

#include <unistd.h>

#include <cstdio>
#include <utility>

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kSampleTimeout = 100ms;

std::optional<FileId> get_expected_id(const Node* node) {
  if (node == nullptr) return std::nullopt;
  return node->file_id;
}

bool is_missing(const Result<Attributes>& file) {
  return has_error(file, ErrorCode::kNotFound) || has_error(file, ErrorCode::kFileDeleted);
}

// Resets `expected_id` and returns true if the kernel's update of that file does no harm, as for a deleted one.
Task<Result<bool>> reset_if_harmless(MountState& mount, const Caller& caller, std::optional<FileId>& expected_id) {
  if (!expected_id) co_return false;
  const Result<Attributes> file = co_await mount.client.get_attributes(*expected_id);
  if (!file && !has_error(file, ErrorCode::kFileDeleted)) co_return Failure(file.error());
  if (!file || file->link_count() == 0) {
    count_event<"fuse.resolved_file_deleted">();
  } else if (caller.thread_id != 0 || is_directory(*file)) {
    co_return false;
  } else if (const Node* node = mount.nodes.find_file(*expected_id)) {
    // Without a thread id, the repetition after a refusal could not be told from another call.
    co_await mount.link_counts.correct_count(node->id, *file);
  }
  expected_id.reset();
  co_return true;
}

// Whether another thread has resolved the source of a link to this file, and has not sent its request yet.
Task<bool> has_pending_link(MountState& mount, FileId file_id) {
  for (const auto& [thread_id, call] : mount.threads.list_linking_threads(file_id)) {
    const auto sample =
        co_await run_with_timeout(mount.client.get_runtime(), kSampleTimeout, mount.processes.sample_call(thread_id));
    if (sample && sample->value_or(call) == call && mount.processes.read_scheduling_state(thread_id)) co_return true;
  }
  co_return false;
}

// Before the reply to the removal of a name of `file`, after which the kernel decrements its count.
Task<> correct_removed_count(MountState& mount, NodeId node_id, const Attributes& file) {
  const Node* node = mount.nodes.find_node(node_id);
  if (node != nullptr && file.link_count() == 0 && co_await has_pending_link(mount, node->file_id)) {
    mount.link_counts.record_pending_link(node_id);
  }
  co_await mount.link_counts.correct_count(node_id, file);
}

// Another mount may have added a name since the lookup, and the reply to a rename does not describe the replaced file.
Task<> correct_replaced_count(MountState& mount, NodeId node_id) {
  const Node* node = mount.nodes.find_node(node_id);
  if (node == nullptr || node->is_directory() || !LinkCounts::may_reach_zero(*node)) co_return;
  const Result<Attributes> file = co_await mount.client.get_attributes(node->file_id);
  if (file || has_error(file, ErrorCode::kFileDeleted)) {
    co_await correct_removed_count(mount, node_id, file.value_or(Attributes()));
  }
}

Task<std::optional<std::vector<std::string>>> read_call_paths(MountState& mount, const Caller& caller,
                                                              SystemCall call) {
  if (!call.changes_name()) co_return std::nullopt;
  co_return co_await mount.processes.read_paths(caller.thread_id, call);
}

// A repetition that fails in its lookups sends no LINK, so `refusal` may be that of an earlier call.
Task<bool> is_repeated_link(MountState& mount, const Caller& caller, const Refusal& refusal, NodeId node_id,
                            const EntryName& source_name, const EntryName& target) {
  if (refusal.paths) {
    // Equal paths can stand for different descriptors. A repetition has the same source, or has looked up the new one.
    if (std::ranges::count(refusal.node_ids, node_id) == 0) co_return false;
    const SystemCall call = co_await mount.processes.read_call(caller.thread_id);
    if (const auto paths = co_await read_call_paths(mount, caller, call)) co_return paths == refusal.paths;
  }
  co_return refusal.node_ids[0] == node_id || (refusal.source_name == source_name && refusal.name == target);
}

}  // namespace

Task<Result<Attributes>> NameChanges::create_entry(const Caller& caller, Node& parent, const std::string& name,
                                                   NewFile file) {
  HLFS_CO_TRY(mount_.leased_paths.admit_change(caller.thread_id));
  mount_.observe_request(caller, parent);
  mount_.threads.take_state(caller.thread_id);
  mount_.refused_calls.remove_refusals(caller.thread_id);
  HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await mount_.authorize_directory(caller, parent, W_OK | X_OK));
  assign_ownership(parent.permissions.select_checks(caller, directory), directory, file);
  parent.expects_create = true;
  co_return co_await mount_.client.create({parent.file_id, name}, std::move(file));
}

Task<Result<NodeEntry>> NameChanges::create_node(Caller caller, NodeId parent_id, std::string name, NewFile file) {
  Node& parent = mount_.nodes.get_node(parent_id);
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await create_entry(caller, parent, name, std::move(file)));
  NodeEntry entry = mount_.add_entry(caller, parent, name, std::move(attributes));
  mount_.nodes.get_node(entry.node_id).expects_create = true;
  co_return entry;
}

// The request does not tell link from linkat of a descriptor. They differ if the source's name has changed since its
// lookup. The request is refused then, and only the repetition of link arrives with another node.
Task<Result<NodeEntry>> NameChanges::link(Caller caller, NodeId node_id, NodeId parent_id, std::string name) {
  Node& source = mount_.nodes.get_node(node_id);
  Node& parent = mount_.nodes.get_node(parent_id);
  const bool has_outdated_path = !mount_.leased_paths.admit_change(caller.thread_id);
  for (Node* node : {&source, &parent}) mount_.observe_request(caller, *node);
  const EntryName target{parent.file_id, name};
  auto refusal = mount_.refused_calls.take_refusal(caller.thread_id, Refusal::Kind::kLink, target);
  const ThreadState thread = mount_.threads.take_state(caller.thread_id, source.file_id);
  // A symbolic link has several if a path leads through another of its names.
  const std::vector<EntryName> resolved_names = thread.find_resolved_names(node_id, target);
  if (has_outdated_path) {
    co_return co_await refuse_link(caller, {.name = target, .node_ids = {node_id}, .has_outdated_path = true});
  }
  HLFS_CO_TRY(co_await authorize_link(caller, source));
  if (parent.permissions.has_changed()) HLFS_CO_TRY(co_await mount_.authorize_directory(caller, parent, W_OK | X_OK));

  const bool is_name_known = resolved_names.empty() ? source.kernel_link_count == 1 : resolved_names.size() == 1;
  const EntryName source_name = resolved_names.empty() ? source.name : resolved_names.front();
  if (refusal && !co_await is_repeated_link(mount_, caller, *refusal, node_id, source_name, target)) refusal.reset();
  // After an outdated path, the repetition of link has the same node too, but has looked it up.
  const bool is_descriptor =
      refusal && (refusal->has_outdated_path ? resolved_names.empty() : refusal->node_ids[0] == node_id);
  const bool may_be_name = is_name_known && !is_descriptor;
  const auto start_link = [&] {
    if (!may_be_name) return mount_.client.link(source.file_id, target);
    if (refusal) {
      const bool excludes_symlink = source.type != proto::FILE_TYPE_SYMLINK && refusal->call.may_follow_link_source();
      return link_current_file(caller, source.file_id, source_name, target, excludes_symlink);
    }
    return mount_.client.link(source_name, target, source.file_id);
  };
  Result<Attributes> file = make_error(ErrorCode::kFileDeleted);
  if (thread.link_source && thread.link_source->name == target && thread.link_source->is_target &&
      (!refusal || resolved_names.empty())) {
    // The link of a name to itself has found the name, and then missed it. Only in a repetition are both
    // lookups, and all `resolved_names`, those of this call.
    if (refusal) co_return make_error(ErrorCode::kNotFound);
    file = make_error(ErrorCode::kUnexpectedFile);
  } else if (may_be_name && refusal && !refusal->paths) {
    // An unreadable call may be the link of a descriptor, which follows a repetition that the kernel has denied.
    file = co_await mount_.client.link(source.file_id, target);
    if (is_missing(file) && refusal->may_have_ended) {
      // The repetition of a descriptor's link has the same node. If this is a repetition, it fails without an effect.
      co_return co_await refuse_link(
          caller, {.name = target, .node_ids = {node_id}, .source_name = source_name, .may_have_ended = true});
    }
  }
  if (is_missing(file)) file = co_await start_link();
  if (file && file->type() != source.type) {
    // create_new_entry turns a reply of another type into EIO. The next lookup of `name` corrects the kernel's entry.
    if (auto replaced = co_await mount_.client.get_attributes(source.file_id)) file = std::move(replaced);
    // With a count of 0, vfs_link would fail the concurrent links of the same source.
    if (file->link_count() == 0) file->set_link_count(1);
  }
  if (file) {
    if (file->file_id() == source.file_id) {
      co_await mount_.sizes.prepare_assigning_reply(caller.thread_id, source, *file, /*is_truncation=*/false);
    }
    NodeEntry entry = mount_.add_entry(caller, parent, name, std::move(*file));
    LinkCounts::record_stored_count(mount_.nodes.get_node(entry.node_id), entry.attributes);
    co_return entry;
  }
  const bool has_name_changed = has_error(file, ErrorCode::kUnexpectedFile) || is_missing(file);
  if (refusal || !has_name_changed) co_return Failure(std::move(file.error()));
  count_event<"fuse.link_source_changed">();
  co_return co_await refuse_link(caller, {.name = target, .node_ids = {node_id}, .source_name = source_name});
}

Task<Failure> NameChanges::refuse_link(const Caller& caller, Refusal refusal) {
  refusal.kind = Refusal::Kind::kLink;
  refusal.call = co_await mount_.processes.read_call(caller.thread_id);
  refusal.paths = co_await read_call_paths(mount_, caller, refusal.call);
  co_return mount_.refused_calls.add_refusal(caller.thread_id, std::move(refusal));
}

Task<Status> NameChanges::authorize_link(const Caller& caller, const Node& source) {
  if (!source.permissions.has_changed() || mount_.processes.read_protection_level("hardlinks") == 0) co_return {};
  const Result<Attributes> file = co_await mount_.client.get_attributes(source.file_id);
  if (!file) co_return Failure(file.error());
  if (source.permissions.select_access_checks(caller, *file).is_checked_by_kernel || may_link(caller, *file))
    co_return {};
  co_return make_error(ErrorCode::kNotPermitted);
}

// No repetition is left, so this links whichever file has the name, of which the kernel has checked nothing.
// With `excludes_symlink`, it links the resolved file instead of a symbolic link, which only the kernel can follow.
Task<Result<Attributes>> NameChanges::link_current_file(const Caller& caller, FileId resolved_id,
                                                        const EntryName& source, const EntryName& target,
                                                        bool excludes_symlink) {
  const bool is_restricted = !caller.is_superuser() && mount_.processes.read_protection_level("hardlinks") != 0;
  if (!is_restricted && !excludes_symlink) co_return co_await mount_.client.link(source, target);
  while (true) {
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await mount_.client.lookup(source));
    if (excludes_symlink && is_symlink(file)) {
      Result<Attributes> linked = co_await mount_.client.link(resolved_id, target);
      if (is_missing(linked)) co_return make_error(ErrorCode::kUnexpectedFile);  // `source` exists.
      co_return linked;
    }
    if (is_restricted && !may_link(caller.without_kernel_checks(), file))
      co_return make_error(ErrorCode::kNotPermitted);
    Result<Attributes> linked = co_await mount_.client.link(source, target, get_file_id(file));
    if (!has_error(linked, ErrorCode::kUnexpectedFile)) co_return linked;
  }
}

Task<Status> NameChanges::unlink(Caller caller, NodeId parent_id, std::string name) {
  return remove_entry(std::move(caller), parent_id, std::move(name), /*is_directory=*/false);
}

Task<Status> NameChanges::remove_directory(Caller caller, NodeId parent_id, std::string name) {
  return remove_entry(std::move(caller), parent_id, std::move(name), /*is_directory=*/true);
}

Task<Status> NameChanges::remove_entry(Caller caller, NodeId parent_id, std::string name, bool is_directory) {
  Node& parent = mount_.nodes.get_node(parent_id);
  HLFS_CO_TRY(mount_.leased_paths.admit_change(caller.thread_id));
  mount_.observe_request(caller, parent);
  mount_.threads.record_directory_lock(parent_id);
  const EntryName entry{parent.file_id, name};
  const Operand removed = find_operand(mount_.threads.take_state(caller.thread_id), parent_id, name);
  std::optional<FileId> expected_id;
  if (!mount_.refused_calls.take_refusal(caller.thread_id, Refusal::Kind::kRemoval, entry)) {
    if (removed.is_uncertain) co_return refuse_removal(caller, entry);
    expected_id = get_expected_id(removed.node);
  }
  mount_.refused_calls.remove_refusals(caller.thread_id);
  const NodeId removed_id = removed.node == nullptr ? 0 : removed.node->id;
  const ScopeGuard change = mount_.paths.register_change(removed.node);
  const ScopeGuard removal = mount_.link_counts.register_removal(caller.thread_id, removed.node, parent_id, name);
  while (true) {
    std::optional<FileId> authorized_id = expected_id;
    Status status = co_await authorize_removal(caller, parent, name, authorized_id);
    if (status) {
      const Result<Attributes> file = co_await mount_.client.remove_entry(entry, is_directory, authorized_id, nullptr);
      if (!file) status = Failure(file.error());
      // Another mount may have added a name since the lookup.
      if (file && expected_id && !is_directory) co_await correct_removed_count(mount_, removed_id, *file);
    }
    if (Node* node = mount_.nodes.find_node(removed_id); node != nullptr && status && is_directory && expected_id) {
      node->is_deleted = true;
    }
    if (status || has_error(status, ErrorCode::kNotFound)) mount_.nodes.remove_entry(parent_id, name);
    if (!has_error(status, ErrorCode::kUnexpectedFile)) co_return status;
    HLFS_CO_TRY_ASSIGN(const bool is_reset, co_await reset_if_harmless(mount_, caller, expected_id));
    if (!is_reset && expected_id) co_return refuse_removal(caller, entry);
  }
}

Task<Status> NameChanges::rename(Caller caller, NodeId parent_id, std::string name, NodeId new_parent_id,
                                 std::string new_name, unsigned rename_flags) {
  if ((rename_flags & ~RENAME_NOREPLACE) != 0) co_return make_error(ErrorCode::kInvalidArgument);
  const RenameMode mode = rename_flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace;
  Node& parent = mount_.nodes.get_node(parent_id);
  Node& new_parent = mount_.nodes.get_node(new_parent_id);
  HLFS_CO_TRY(mount_.leased_paths.admit_change(caller.thread_id));
  for (Node* node : {&parent, &new_parent}) mount_.observe_request(caller, *node);
  for (const NodeId node_id : {parent_id, new_parent_id}) mount_.threads.record_directory_lock(node_id);
  const EntryName target{new_parent.file_id, new_name};
  const ThreadState thread = mount_.threads.take_state(caller.thread_id);
  Node* source = find_operand(thread, parent_id, name).node;
  const Operand replaced = mode == RenameMode::kReplace ? find_operand(thread, new_parent_id, new_name) : Operand();
  const NodeId source_id = source == nullptr ? 0 : source->id;
  const NodeId replaced_id = replaced.node == nullptr ? 0 : replaced.node->id;
  const bool may_be_directory = source == nullptr || source->is_directory();
  // The ".." entry of a directory changes. The precondition ties the call's own lookup to the renamed file.
  const bool checks_source = parent.file_id != new_parent.file_id && !caller.is_superuser();

  RenamePreconditions preconditions;
  if (!mount_.refused_calls.take_refusal(caller.thread_id, Refusal::Kind::kRemoval, target)) {
    // The kernel would give a directory that another mount has moved a path that it never had.
    preconditions = {get_expected_id(may_be_directory || checks_source ? source : nullptr),
                     get_expected_id(replaced.node)};
    // Through two nodes of one directory, the kernel takes the rename of an entry to itself for a replacement.
    const bool is_same_entry = EntryName{parent.file_id, name} == target;
    if (replaced.is_uncertain || (is_same_entry && preconditions.target_id)) co_return refuse_removal(caller, target);
  }
  mount_.refused_calls.remove_refusals(caller.thread_id);
  const ScopeGuard change = mount_.paths.register_change(source);
  const ScopeGuard removal =
      mount_.link_counts.register_removal(caller.thread_id, replaced.node, new_parent_id, new_name);
  while (true) {
    const bool needs_source_check = checks_source && !preconditions.source_id;
    const Status status =
        co_await rename_entry(caller, parent, name, new_parent, new_name, mode, needs_source_check, preconditions);
    if (status) co_await correct_replaced_count(mount_, replaced_id);
    if (status || has_error(status, ErrorCode::kNotFound)) {
      mount_.nodes.remove_entry(parent_id, name);
      mount_.nodes.remove_entry(new_parent_id, new_name);
    }
    if (Node* node = mount_.nodes.find_node(source_id); status && node != nullptr) {
      mount_.nodes.move_entry(*node, parent_id, name, new_parent, new_name);
      if (node->is_directory()) {
        mount_.references.observe_move(*node);
      } else {
        mount_.references.observe_file_move(*node, parent_id);
      }
    }
    if (!has_error(status, ErrorCode::kUnexpectedFile)) co_return status;
    // A file's precondition only excludes a directory whose write permission has not been checked.
    if (!may_be_directory && std::exchange(preconditions.source_id, std::nullopt)) continue;
    HLFS_CO_TRY_ASSIGN(const bool is_source_reset, co_await reset_if_harmless(mount_, caller, preconditions.source_id));
    HLFS_CO_TRY_ASSIGN(const bool is_target_reset, co_await reset_if_harmless(mount_, caller, preconditions.target_id));
    const bool has_precondition = preconditions.source_id || preconditions.target_id;
    if (!is_source_reset && !is_target_reset && has_precondition) co_return refuse_removal(caller, target);
  }
}

Task<Status> NameChanges::rename_entry(const Caller& caller, const Node& parent, const std::string& name,
                                       const Node& new_parent, const std::string& new_name, RenameMode mode,
                                       bool needs_source_check, RenamePreconditions preconditions) {
  const EntryName source{parent.file_id, name};
  const EntryName target{new_parent.file_id, new_name};
  HLFS_CO_TRY(co_await authorize_removal(caller, parent, name, preconditions.source_id));
  bool requires_missing_target = false;
  if (mode == RenameMode::kReplace) {
    const Status status = co_await authorize_removal(caller, new_parent, new_name, preconditions.target_id);
    requires_missing_target = has_error(status, ErrorCode::kNotFound);
    if (!requires_missing_target) HLFS_CO_TRY(status);
  } else {
    HLFS_CO_TRY(co_await mount_.authorize_directory(caller, new_parent, W_OK | X_OK));
  }
  if (needs_source_check) {
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await mount_.client.lookup(source));
    if (!preconditions.source_id) preconditions.source_id = get_file_id(file);
    if (preconditions.source_id != get_file_id(file)) co_return make_error(ErrorCode::kUnexpectedFile);
    const Node* node = mount_.nodes.find_directory(parent.id, name, get_file_id(file));
    const bool is_checked = caller.thread_id == 0 && node != nullptr;
    if (is_directory(file) && !is_checked) HLFS_CO_TRY(check_access(caller.without_kernel_checks(), file, W_OK));
  }
  const Result<Attributes> renamed = co_await mount_.client.rename(
      source, target, requires_missing_target ? RenameMode::kNoReplace : mode, preconditions);
  // The target appeared after the check of the sticky bit.
  if (requires_missing_target && has_error(renamed, ErrorCode::kExists))
    co_return make_error(ErrorCode::kUnexpectedFile);
  if (!renamed) co_return Failure(renamed.error());
  co_return {};
}

// The repetition resolves `name` to a private node, and so needs no precondition.
Failure NameChanges::refuse_removal(const Caller& caller, const EntryName& name) {
  count_event<"fuse.resolved_file_moved">();
  return mount_.refused_calls.add_refusal(caller.thread_id, {Refusal::Kind::kRemoval, name});
}

// The node table may already reflect a later lookup by another thread.
NameChanges::Operand NameChanges::find_operand(const ThreadState& thread, NodeId parent_id, const std::string& name) {
  if (const RecentLookups::Lookup* lookup = thread.recent_lookups.find_lookup(parent_id, name)) {
    return {mount_.nodes.find_node(lookup->node_id)};
  }
  return {mount_.nodes.find_entry(parent_id, name), !mount_.nodes.find_displaced_directories(parent_id, name).empty()};
}

Task<Status> NameChanges::authorize_removal(const Caller& caller, const Node& parent, const std::string& name,
                                            std::optional<FileId>& expected_id) {
  HLFS_CO_TRY_ASSIGN(const auto directory, co_await mount_.authorize_directory(caller, parent, W_OK | X_OK));
  if (!is_restricted_by_sticky_bit(caller, directory)) co_return {};
  const EntryName entry{parent.file_id, name};
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await mount_.client.lookup(entry));
  if (!may_remove_from_sticky_directory(caller, file)) co_return make_error(ErrorCode::kNotPermitted);
  if (expected_id && *expected_id != get_file_id(file)) co_return make_error(ErrorCode::kUnexpectedFile);
  // The removal must not apply to a file that another mount gives this name meanwhile.
  expected_id = get_file_id(file);
  co_return {};
}

}  // namespace hlfs
