#include <unistd.h>

#include <cstdio>

#include "common/event_counter.h"
#include "fuse/file_system.h"

namespace hlfs {
namespace {

// Fails with kNotPermitted if the file at `name` belongs to another user. Otherwise sets `expected_id`, so that the
// removal cannot apply to a file that another mount gives this name meanwhile.
Task<Status> require_own_file(Client& client, const Caller& caller, const EntryName& name,
                              std::optional<FileId>& expected_id) {
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await client.lookup(name));
  if (!caller.is_owner_or_root(file)) co_return make_error(ErrorCode::kNotPermitted);
  if (expected_id && *expected_id != get_file_id(file)) co_return make_error(ErrorCode::kUnexpectedFile);
  expected_id = get_file_id(file);
  co_return {};
}

// After a successful reply the kernel marks the directory that it resolved as deleted, or decrements the link count
// of the file, which only linkat of a descriptor uses. So the request must apply to `node`, if there is one.
std::optional<FileId> get_expected_id(const Node* node) {
  if (node == nullptr) return std::nullopt;
  return node->file_id;
}

// What the kernel does to a deleted file does not matter. Resets `expected_id` in that case, and returns true.
Task<Result<bool>> reset_if_deleted(Client& client, std::optional<FileId>& expected_id) {
  if (!expected_id) co_return false;
  const Result<Attributes> file = co_await client.get_attributes(*expected_id);
  if (!file && !has_error(file, ErrorCode::kFileDeleted)) co_return Failure(file.error());
  if (file && file->link_count() != 0) co_return false;
  count_event<"fuse.resolved_file_deleted">();
  expected_id.reset();
  co_return true;
}

}  // namespace

Task<Result<NodeEntry>> MountedFileSystem::create_node(Caller caller, NodeId parent_id, std::string name,
                                                       NewFile file) {
  Node& parent = nodes_.get_node(parent_id);
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await create_entry(caller, parent, name, std::move(file)));
  NodeEntry entry = add_entry(parent, name, std::move(attributes));
  nodes_.get_node(entry.node_id).expects_create = true;
  co_return entry;
}

// The request does not tell link from linkat of a descriptor. They differ if the source's name has changed since its
// lookup. The request is refused then, and only the repetition of link arrives with another node.
Task<Result<NodeEntry>> MountedFileSystem::link(Caller caller, NodeId node_id, NodeId parent_id, std::string name) {
  const Node& source = nodes_.get_node(node_id);
  const Node& parent = nodes_.get_node(parent_id);
  for (const Node* node : {&source, &parent}) {
    if (paths_.observe_request(*node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, *node));
  }
  const EntryName target{parent.file_id, name};
  const std::optional<Refusal> refusal = refused_calls_.take_refusal(caller.thread_id, Refusal::Kind::kLink, target);
  threads_.take_state(caller.thread_id);
  const bool may_be_name = source.parent_id != 0 && (!refusal || refusal->node_ids[0] != node_id);
  if (!caller.is_root()) HLFS_CO_TRY(co_await authorize_directory(caller, parent, W_OK | X_OK));

  const std::optional<FileId> expected_id = refusal ? std::nullopt : std::optional(source.file_id);
  Task<Result<Attributes>> task =
      may_be_name ? client_.link(source.name, target, expected_id) : client_.link(source.file_id, target);
  Result<Attributes> file = co_await task;
  if (file) co_return add_entry(parent, name, std::move(*file));
  const bool has_name_changed = has_error(file, ErrorCode::kUnexpectedFile) || has_error(file, ErrorCode::kNotFound) ||
                                has_error(file, ErrorCode::kFileDeleted);
  if (!may_be_name || refusal || !has_name_changed) co_return Failure(std::move(file.error()));
  count_event<"fuse.link_source_changed">();
  co_return refused_calls_.add_refusal(caller.thread_id, {Refusal::Kind::kLink, target, {node_id}});
}

Task<Status> MountedFileSystem::unlink(Caller caller, NodeId parent_id, std::string name) {
  return remove_entry(std::move(caller), parent_id, std::move(name), /*is_directory=*/false);
}

Task<Status> MountedFileSystem::remove_directory(Caller caller, NodeId parent_id, std::string name) {
  return remove_entry(std::move(caller), parent_id, std::move(name), /*is_directory=*/true);
}

Task<Status> MountedFileSystem::remove_entry(Caller caller, NodeId parent_id, std::string name, bool is_directory) {
  Node& parent = nodes_.get_node(parent_id);
  if (paths_.observe_request(parent)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, parent));
  const EntryName entry{parent.file_id, name};
  parent.lookup_series = {};  // A timeout would delay the rmdir that may follow.
  std::optional<FileId> expected_id;
  if (!refused_calls_.take_refusal(caller.thread_id, Refusal::Kind::kRemoval, entry)) {
    if (is_resolved_node_unknown(caller, parent_id, name)) co_return refuse_removal(caller, entry);
    expected_id = get_expected_id(find_resolved_node(caller, parent_id, name));
  }
  while (true) {
    std::optional<FileId> authorized_id = expected_id;
    Status status = co_await authorize_removal(caller, parent_id, name, authorized_id);
    if (status) {
      Task<Status> task =
          is_directory ? client_.remove_directory(entry, authorized_id) : client_.unlink(entry, authorized_id);
      status = co_await task;
    }
    if (status || has_error(status, ErrorCode::kNotFound)) nodes_.mark_as_missing(parent_id, name);
    if (!has_error(status, ErrorCode::kUnexpectedFile)) co_return status;
    HLFS_CO_TRY_ASSIGN(const bool is_deleted, co_await reset_if_deleted(client_, expected_id));
    if (!is_deleted && expected_id) co_return refuse_removal(caller, entry);
  }
}

Task<Status> MountedFileSystem::rename(Caller caller, NodeId parent_id, std::string name, NodeId new_parent_id,
                                       std::string new_name, unsigned rename_flags) {
  if ((rename_flags & ~RENAME_NOREPLACE) != 0) co_return make_error(ErrorCode::kInvalidArgument);
  const Node& new_parent = nodes_.get_node(new_parent_id);
  const Node& parent = nodes_.get_node(parent_id);
  for (const Node* node : {&parent, &new_parent}) {
    if (paths_.observe_request(*node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, *node));
  }
  const EntryName target{new_parent.file_id, new_name};
  Node* source = find_resolved_node(caller, parent_id, name);
  const NodeId source_node_id = source == nullptr ? 0 : source->id;
  const ScopeGuard registration = paths_.register_rename(source);
  RenamePreconditions preconditions;
  if (!refused_calls_.take_refusal(caller.thread_id, Refusal::Kind::kRemoval, target)) {
    // The kernel would give a directory that another mount has moved a path that it never had.
    if (source != nullptr && source->type == proto::FILE_TYPE_DIRECTORY) preconditions.source_id = source->file_id;
    if (rename_flags == 0) {
      if (is_resolved_node_unknown(caller, new_parent_id, new_name)) co_return refuse_removal(caller, target);
      preconditions.target_id = get_expected_id(find_resolved_node(caller, new_parent_id, new_name));
    }
    // Through two nodes of one directory, the kernel takes the rename of an entry to itself for a replacement.
    const bool is_same_entry = EntryName{parent.file_id, name} == target;
    if (is_same_entry && preconditions.target_id) co_return refuse_removal(caller, target);
  }
  while (true) {
    const Status status =
        co_await rename_entry(caller, parent_id, name, new_parent_id, new_name, rename_flags, preconditions);
    if (Node* node = nodes_.find_node(source_node_id); status && node != nullptr) {
      nodes_.move_node(*node, new_parent, new_name);
    }
    if (has_error(status, ErrorCode::kNotFound)) {
      nodes_.mark_as_missing(parent_id, name);
      nodes_.mark_as_missing(new_parent_id, new_name);
    }
    if (!has_error(status, ErrorCode::kUnexpectedFile)) co_return status;
    HLFS_CO_TRY_ASSIGN(const bool is_source_deleted, co_await reset_if_deleted(client_, preconditions.source_id));
    HLFS_CO_TRY_ASSIGN(const bool is_target_deleted, co_await reset_if_deleted(client_, preconditions.target_id));
    const bool has_precondition = preconditions.source_id || preconditions.target_id;
    if (!is_source_deleted && !is_target_deleted && has_precondition) co_return refuse_removal(caller, target);
  }
}

// The repetition resolves `name` to a private node, and so needs no precondition.
Failure MountedFileSystem::refuse_removal(const Caller& caller, const EntryName& name) {
  count_event<"fuse.resolved_file_moved">();
  return refused_calls_.add_refusal(caller.thread_id, {Refusal::Kind::kRemoval, name});
}

Node* MountedFileSystem::find_resolved_node(const Caller& caller, NodeId parent_id, const std::string& name) {
  // The node table may already reflect a later lookup by another thread.
  const RecentLookups& lookups = threads_.get_state(caller.thread_id).recent_lookups;
  if (const RecentLookups::Lookup* lookup = lookups.find_lookup(parent_id, name))
    return nodes_.find_node(lookup->node_id);
  return nodes_.find_entry(parent_id, name);
}

bool MountedFileSystem::is_resolved_node_unknown(const Caller& caller, NodeId parent_id, const std::string& name) {
  return threads_.get_state(caller.thread_id).recent_lookups.find_lookup(parent_id, name) == nullptr &&
         nodes_.has_displaced_directory(parent_id, name);
}

Task<Status> MountedFileSystem::rename_entry(const Caller& caller, NodeId parent_id, const std::string& name,
                                             NodeId new_parent_id, const std::string& new_name, unsigned rename_flags,
                                             RenamePreconditions preconditions) {
  HLFS_CO_TRY(co_await authorize_removal(caller, parent_id, name, preconditions.source_id));
  const EntryName source{nodes_.get_node(parent_id).file_id, name};
  const Node& new_parent = nodes_.get_node(new_parent_id);
  const EntryName target{new_parent.file_id, new_name};

  bool may_replace = rename_flags == 0;
  if (!caller.is_root()) {
    HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await authorize_directory(caller, new_parent, W_OK | X_OK));
    if (may_replace && is_restricted_by_sticky_bit(caller, directory)) {
      const Status ownership = co_await require_own_file(client_, caller, target, preconditions.target_id);
      may_replace = !has_error(ownership, ErrorCode::kNotFound);
      if (may_replace) HLFS_CO_TRY(ownership);
    }
    const Node* node = nodes_.find_child(parent_id, name);
    if (node != nullptr && node->type == proto::FILE_TYPE_DIRECTORY && source.directory_id != target.directory_id) {
      // The ".." entry changes in the directory that has the name now, which may differ from `node`.
      HLFS_CO_TRY_ASSIGN(const Attributes file, co_await client_.lookup(source));
      if (is_directory(file)) HLFS_CO_TRY(hlfs::check_access(caller, file, W_OK));
    }
  }
  const RenameMode mode = may_replace ? RenameMode::kReplace : RenameMode::kNoReplace;
  const Result<Attributes> renamed = co_await client_.rename(source, target, mode, preconditions);
  if (has_error(renamed, ErrorCode::kExists) && rename_flags == 0 && !may_replace) {
    // The target appeared after its owner was checked.
    co_return make_error(ErrorCode::kUnexpectedFile);
  }
  if (!renamed) co_return Failure(renamed.error());
  co_return {};
}

Task<Status> MountedFileSystem::authorize_removal(const Caller& caller, NodeId parent_id, const std::string& name,
                                                  std::optional<FileId>& expected_id) {
  threads_.take_state(caller.thread_id);
  refused_calls_.remove_refusals(caller.thread_id);
  entry_timeouts_.observe_change(caller.thread_id);
  if (caller.is_root()) co_return {};
  const Node& parent = nodes_.get_node(parent_id);
  HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await authorize_directory(caller, parent, W_OK | X_OK));
  if (!is_restricted_by_sticky_bit(caller, directory)) co_return {};
  co_return co_await require_own_file(client_, caller, {parent.file_id, name}, expected_id);
}

Task<Result<Attributes>> MountedFileSystem::create_entry(const Caller& caller, Node& parent, const std::string& name,
                                                         NewFile file) {
  threads_.take_state(caller.thread_id);
  refused_calls_.remove_refusals(caller.thread_id);
  entry_timeouts_.observe_change(caller.thread_id);
  HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await authorize_directory(caller, parent, W_OK | X_OK));
  assign_ownership(caller, directory, file);
  parent.expects_create = true;
  co_return co_await client_.create({parent.file_id, name}, std::move(file));
}

}  // namespace hlfs
