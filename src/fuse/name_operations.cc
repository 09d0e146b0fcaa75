#include <unistd.h>

#include <cstdio>

#include "common/event_counter.h"
#include "fuse/file_system.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// Returns whether `name` exists. Fails if it belongs to another user.
Task<Result<bool>> check_entry_owner(Client& client, const Caller& caller, const EntryName& name) {
  const Result<Attributes> file = co_await client.lookup(name);
  if (has_error(file, ErrorCode::kNotFound)) co_return false;
  if (!file) co_return Failure(file.error());
  if (!caller.is_owner_or_root(*file)) co_return make_error(ErrorCode::kNotPermitted);
  co_return true;
}

// After a successful reply the kernel moves the directory that it resolved, or marks it as deleted, so the request must
// apply to that directory. This does not matter for one that is deleted: resets `directory_id` then, and returns true.
Task<Result<bool>> reset_if_deleted(Client& client, std::optional<FileId>& directory_id) {
  if (!directory_id) co_return false;
  const Result<Attributes> directory = co_await client.get_attributes(*directory_id);
  if (!directory && !has_error(directory, ErrorCode::kFileDeleted)) co_return Failure(directory.error());
  if (directory && directory->link_count() != 0) co_return false;
  count_event<"fuse.resolved_directory_deleted">();
  directory_id.reset();
  co_return true;
}

// After ESTALE the kernel resolves the names again and repeats the request, once.
Status refuse_outdated_lookup() {
  count_event<"fuse.resolved_directory_moved">();
  return make_error(ErrorCode::kUnexpectedFile);
}

}  // namespace

MountedFileSystem::MountedFileSystem(Client& client, KernelCache& kernel_cache, FileSystemOptions options)
    : client_(client), kernel_cache_(kernel_cache), options_(options) {}

Task<Result<NodeEntry>> MountedFileSystem::lookup(Caller caller, NodeId parent_id, std::string name) {
  // A failed lookup ends the system call, so the state is restored only on success.
  ThreadState thread = threads_.take_state(caller.thread_id);
  threads_.get_state(caller.thread_id).resolved_node_id = thread.resolved_node_id;  // The source of a link.
  const Node& parent = nodes_.get_node(parent_id);
  // For user 0 this only takes the root directory's lease, which the kernel's caching of its entries requires.
  if (!caller.is_root() || parent_id == kRootNodeId) HLFS_CO_TRY(co_await authorize_directory(caller, parent, X_OK));
  const LookupOptions options{.expects_create = parent.expects_create, .expects_read = options_.reuses_lookups};
  Result<Attributes> file = co_await client_.lookup({parent.file_id, name}, options);
  const bool has_found_directory = file && is_directory(*file);
  thread.recent_lookups.record_lookup(parent_id, name,
                                      has_found_directory ? std::optional(get_file_id(*file)) : std::nullopt);
  if (!file) {
    ThreadState& state = threads_.get_state(caller.thread_id);
    state.resolved_node_id = thread.resolved_node_id;
    state.recent_lookups = thread.recent_lookups;  // The source of a rename.
    if (Node* node = nodes_.find_child(parent_id, name)) node->is_name_missing = true;
    co_return Failure(std::move(file.error()));
  }

  NodeEntry entry;
  if (thread.reopened_file_id == file->file_id()) {
    entry = {nodes_.add_shared_lookup(*file).id, std::move(*file)};
  } else {
    if (is_regular_file(*file)) thread.reopened_file_id = {};
    entry = add_entry(parent, name, std::move(*file));
  }
  if (has_found_directory) {
    entry.timeout = entry_timeouts_.grant_timeout(caller.thread_id, nodes_.get_node(entry.node_id));
  } else {
    thread.resolved_node_id = entry.node_id;
    record_resolution(caller, nodes_.get_node(entry.node_id));
    if (options_.reuses_lookups) {
      thread.resolved_attributes = std::make_shared<Attributes>(entry.attributes);
      thread.resolved_at = get_time();
    }
  }
  threads_.get_state(caller.thread_id) = thread;
  co_return entry;
}

Task<Result<NodeEntry>> MountedFileSystem::create_node(Caller caller, NodeId parent_id, std::string name,
                                                       NewFile file) {
  Node& parent = nodes_.get_node(parent_id);
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await create_entry(caller, parent, name, std::move(file)));
  NodeEntry entry = add_entry(parent, name, std::move(attributes));
  nodes_.get_node(entry.node_id).expects_create = true;
  co_return entry;
}

Task<Result<NodeEntry>> MountedFileSystem::link(Caller caller, NodeId node_id, NodeId parent_id, std::string name) {
  const bool is_source_a_name = threads_.take_state(caller.thread_id).resolved_node_id == node_id;
  const Node& source = nodes_.get_node(node_id);
  const Node& parent = nodes_.get_node(parent_id);
  if (!caller.is_root()) HLFS_CO_TRY(co_await authorize_directory(caller, parent, W_OK | X_OK));
  // Another mount may have replaced the source since its lookup. Only linkat of a descriptor has no source name.
  const EntryName target{parent.file_id, name};
  Task<Result<Attributes>> task =
      is_source_a_name ? client_.link(source.name, target) : client_.link(source.file_id, target);
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await task);
  co_return add_entry(parent, name, std::move(attributes));
}

Task<Status> MountedFileSystem::unlink(Caller caller, NodeId parent_id, std::string name) {
  threads_.get_state(caller.thread_id).resolved_node_id = 0;
  HLFS_CO_TRY_ASSIGN(EntryName entry, co_await authorize_removal(caller, parent_id, name));
  co_return co_await client_.unlink(std::move(entry));
}

Task<Status> MountedFileSystem::remove_directory(Caller caller, NodeId parent_id, std::string name) {
  std::optional<FileId> directory_id = find_resolved_directory(caller, parent_id, name);
  while (true) {
    HLFS_CO_TRY_ASSIGN(EntryName entry, co_await authorize_removal(caller, parent_id, name));
    const Status status = co_await client_.remove_directory(std::move(entry), directory_id);
    if (!has_error(status, ErrorCode::kUnexpectedFile)) co_return status;
    HLFS_CO_TRY_ASSIGN(const bool is_deleted, co_await reset_if_deleted(client_, directory_id));
    if (!is_deleted) co_return refuse_outdated_lookup();
  }
}

Task<Status> MountedFileSystem::rename(Caller caller, NodeId parent_id, std::string name, NodeId new_parent_id,
                                       std::string new_name, unsigned rename_flags) {
  threads_.get_state(caller.thread_id).resolved_node_id = 0;
  if ((rename_flags & ~RENAME_NOREPLACE) != 0) co_return make_error(ErrorCode::kInvalidArgument);
  RenamePreconditions preconditions{.source_id = find_resolved_directory(caller, parent_id, name)};
  if (rename_flags == 0) preconditions.target_id = find_resolved_directory(caller, new_parent_id, new_name);
  while (true) {
    const Status status =
        co_await rename_entry(caller, parent_id, name, new_parent_id, new_name, rename_flags, preconditions);
    if (!has_error(status, ErrorCode::kUnexpectedFile)) co_return status;
    HLFS_CO_TRY_ASSIGN(const bool is_source_deleted, co_await reset_if_deleted(client_, preconditions.source_id));
    HLFS_CO_TRY_ASSIGN(const bool is_target_deleted, co_await reset_if_deleted(client_, preconditions.target_id));
    if (!is_source_deleted && !is_target_deleted) co_return refuse_outdated_lookup();
  }
}

std::optional<FileId> MountedFileSystem::find_resolved_directory(const Caller& caller, NodeId parent_id,
                                                                 const std::string& name) {
  // The node table may already reflect a later lookup by another thread.
  const RecentLookups& lookups = threads_.get_state(caller.thread_id).recent_lookups;
  if (const RecentLookups::Lookup* lookup = lookups.find_lookup(parent_id, name)) return lookup->directory_id;
  const Node* node = nodes_.find_child(parent_id, name);
  if (node == nullptr || node->is_name_missing || node->type != proto::FILE_TYPE_DIRECTORY) return std::nullopt;
  return node->file_id;
}

Task<Status> MountedFileSystem::rename_entry(const Caller& caller, NodeId parent_id, const std::string& name,
                                             NodeId new_parent_id, const std::string& new_name, unsigned rename_flags,
                                             RenamePreconditions preconditions) {
  HLFS_CO_TRY_ASSIGN(const EntryName source, co_await authorize_removal(caller, parent_id, name));
  const Node& new_parent = nodes_.get_node(new_parent_id);
  const EntryName target{new_parent.file_id, new_name};

  bool may_replace = rename_flags == 0;
  if (!caller.is_root()) {
    HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await authorize_directory(caller, new_parent, W_OK | X_OK));
    if (may_replace && is_restricted_by_sticky_bit(caller, directory)) {
      HLFS_CO_TRY_ASSIGN(may_replace, co_await check_entry_owner(client_, caller, target));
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
    co_return co_await rename_entry(caller, parent_id, name, new_parent_id, new_name, rename_flags, preconditions);
  }
  if (!renamed) co_return Failure(renamed.error());
  nodes_.move_child(parent_id, name, new_parent, new_name);
  co_return {};
}

Task<Result<DirectoryStream*>> MountedFileSystem::open_directory(Caller caller, NodeId node_id) {
  const Node& node = nodes_.get_node(node_id);
  if (!caller.is_root()) HLFS_CO_TRY(co_await authorize_directory(caller, node, R_OK));
  auto stream = std::make_unique<DirectoryStream>(client_, node.file_id);
  DirectoryStream* result = stream.get();
  streams_[result] = std::move(stream);
  co_return result;
}

Task<Result<Attributes>> MountedFileSystem::authorize_directory(const Caller& caller, const Node& directory,
                                                                int access_mask) {
  Result<Attributes> attributes = co_await client_.get_directory_attributes(directory.file_id);
  if (has_error(attributes, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
  if (attributes) HLFS_CO_TRY(hlfs::check_access(caller, *attributes, access_mask));
  co_return attributes;
}

Task<Result<EntryName>> MountedFileSystem::authorize_removal(const Caller& caller, NodeId parent_id,
                                                             const std::string& name) {
  threads_.take_state(caller.thread_id);
  const Node& parent = nodes_.get_node(parent_id);
  EntryName entry{parent.file_id, name};
  if (caller.is_root()) co_return entry;
  HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await authorize_directory(caller, parent, W_OK | X_OK));
  if (is_restricted_by_sticky_bit(caller, directory)) {
    HLFS_CO_TRY_ASSIGN(const bool exists, co_await check_entry_owner(client_, caller, entry));
    if (!exists) co_return make_error(ErrorCode::kNotFound);
  }
  co_return entry;
}

Task<Result<Attributes>> MountedFileSystem::create_entry(const Caller& caller, Node& parent, const std::string& name,
                                                         NewFile file) {
  threads_.take_state(caller.thread_id);
  HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await authorize_directory(caller, parent, W_OK | X_OK));
  assign_ownership(caller, directory, file);
  parent.expects_create = true;
  co_return co_await client_.create({parent.file_id, name}, std::move(file));
}

NodeEntry MountedFileSystem::add_entry(const Node& parent, const std::string& name, Attributes attributes) {
  const NodeId node_id = nodes_.add_lookup(parent, name, attributes).id;
  if (nodes_.get_node_count() > options_.maximum_node_count && eviction_.empty()) eviction_.spawn(evict_nodes());
  return {node_id, std::move(attributes)};
}

const Attributes* MountedFileSystem::find_reusable_lookup(const ThreadState& thread, const Node& node) {
  // With an open handle, the request may come from a descriptor and not from a path.
  const bool is_reusable = thread.resolved_attributes && thread.resolved_node_id == node.id && node.handle_count == 0 &&
                           get_time() < thread.resolved_at + 5ms;
  return is_reusable ? thread.resolved_attributes.get() : nullptr;
}

// The kernel drops entries only under memory pressure, and never learns of names that other mounts have removed.
Task<> MountedFileSystem::evict_nodes() {
  constexpr size_t kBatchSize = 256;
  while (nodes_.get_node_count() > options_.maximum_node_count) {
    std::vector<std::pair<NodeId, std::string>> entries;
    for (size_t count = 0; count < kBatchSize && nodes_.get_node_count() > options_.maximum_node_count; ++count) {
      const Node node = nodes_.rotate_oldest_node();
      const Node* current = nodes_.find_child(node.parent_id, node.name.name);
      if (node.handle_count != 0 || node.parent_id == 0 || current == nullptr || current->id != node.id) continue;
      if (node.type == proto::FILE_TYPE_DIRECTORY) {
        // Dropping the entry of an existing directory would make getcwd fail within it.
        const Result<Attributes> directory = co_await client_.lookup(node.name);
        if (!has_error(directory, ErrorCode::kNotFound)) continue;
      }
      count_event<"fuse.node_evicted">();
      entries.emplace_back(node.parent_id, node.name.name);
    }
    const bool has_few_candidates = entries.size() < kBatchSize / 2;
    co_await kernel_cache_.invalidate_entries(std::move(entries));
    if (has_few_candidates) co_await sleep_for(client_.get_runtime(), 1s);
  }
}

}  // namespace hlfs
