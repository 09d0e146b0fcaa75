#include <unistd.h>

#include "common/event_counter.h"
#include "fuse/file_system.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// The kernel opens FIFOs and connects to sockets without a request, so only the lookup can check them. A descriptor can
// be reopened with any access mode, so the public node is only for a caller that has every permission or can grant it.
// A private node reaches no process.
Task<Result<NodeVisibility>> authorize_special_file(Runtime& runtime, const Caller& caller, const Attributes& file) {
  const bool is_socket = file.type() == proto::FILE_TYPE_SOCKET;
  if (caller.is_checked_by_kernel || check_access(caller, file, is_socket ? W_OK : R_OK | W_OK))
    co_return NodeVisibility::kPublic;
  const SystemCall call = co_await wait_for_system_call(runtime, caller.system_call_reader, caller.thread_id);
  HLFS_CO_TRY(check_access(caller, file, call.access_mask));
  if (file.type() != proto::FILE_TYPE_FIFO) co_return NodeVisibility::kPrivate;
  if (caller.is_owner_or_root(file) && !call.has_unknown_flags) co_return NodeVisibility::kPublic;
  if (call.may_open) co_return make_error(ErrorCode::kAccessDenied);
  co_return NodeVisibility::kPrivate;
}

// Sets `is_finished` when `task` finishes or is canceled.
Task<> signal_end(Task<> task, Future<bool> is_finished) {
  const ScopeGuard on_end([is_finished] { is_finished.set_value(true); });
  co_await task;
}

}  // namespace

MountedFileSystem::MountedFileSystem(Client& client, KernelCache& kernel_cache, FileSystemOptions options)
    : client_(client), kernel_cache_(kernel_cache), options_(options) {}

void MountedFileSystem::set_client_hooks(ClientOptions& options, MountedFileSystem* const& file_system) {
  options.on_directory_change = [&file_system](FileId directory_id) -> Task<> {
    if (file_system == nullptr) co_return;
    const Future<bool> is_finished;
    file_system->change_waits_.spawn(signal_end(file_system->paths_.wait_for_change(directory_id), is_finished));
    co_await is_finished.take_value();
  };
  options.on_lease_recall = [&file_system](DirectoryLease lease) -> Task<> {
    if (file_system != nullptr) file_system->paths_.handle_recall(get_file_id(lease.attributes));
    while (file_system != nullptr) {
      const Duration delay = file_system->entry_timeouts_.get_recall_delay(get_file_id(lease.attributes));
      if (delay == 0ns) break;
      file_system->entry_timeouts_.record_recall_delay(delay);
      co_await sleep_for(file_system->client_.get_runtime(), delay);
    }
  };
}

Task<Result<NodeEntry>> MountedFileSystem::lookup(Caller caller, NodeId parent_id, std::string name) {
  const Node& parent = nodes_.get_node(parent_id);
  if (kernel_cache_.is_resolving_thread(caller.thread_id)) co_return co_await lookup_for_repair(parent, name);
  const Instant start_time = get_time();
  if (paths_.observe_request(parent)) {
    const Node* node = nodes_.find_entry(parent_id, name);
    HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, parent, node == nullptr ? 0 : node->id));
  }
  TargetLookup target{.thread_id = caller.thread_id,
                      .parent_id = parent_id,
                      .name = {parent.file_id, name},
                      .start_time = start_time,
                      .previous = threads_.get_recent_lookups(caller.thread_id).get_previous_lookup(parent_id, name)};
  if (target.previous.node_id == parent_id) entry_timeouts_.observe_traversal(caller.thread_id);
  Result<Attributes> file = co_await find_entry(caller, parent, name);
  const Result<NodeVisibility> visibility = co_await select_visibility(caller, std::move(target), file);
  RecentLookups& recent_lookups = threads_.get_recent_lookups(caller.thread_id);
  ThreadState& thread = threads_.get_state(caller.thread_id);
  if (!visibility || !file) {
    // The other state stays, because this may be the target of a link or rename.
    thread.reopened_file_id = {};
    recent_lookups.record_lookup(parent_id, name, 0);
    nodes_.mark_as_missing(parent_id, name);
    if (has_error(file, ErrorCode::kAccessDenied)) {
      if (const Node* node = nodes_.find_child(parent_id, name)) paths_.restore_entry(*node);
    }
    co_return Failure(visibility ? file.error() : visibility.error());
  }

  NodeEntry entry;
  if (thread.reopened_file_id == file->file_id()) {
    entry = {nodes_.add_shared_lookup(*file).id, std::move(*file)};
  } else if (Node* node = find_own_private_node(caller, parent, name);
             node != nullptr && node->file_id == file->file_id()) {
    ++node->lookup_count;
    entry = {node->id, std::move(*file)};
  } else {
    if (is_regular_file(*file)) thread.reopened_file_id = {};
    entry = add_entry(parent, name, std::move(*file), *visibility);
  }
  recent_lookups.record_lookup(parent_id, name, entry.node_id);
  if (is_directory(entry.attributes)) {
    Node& directory = nodes_.get_node(entry.node_id);
    entry.timeout =
        ancestor_check_.limit_timeout(directory, entry_timeouts_.grant_timeout(caller.thread_id, directory));
  } else {
    thread.resolved_node_id = entry.node_id;
    if (has_parent_component(entry.attributes.symlink_target()))
      paths_.observe_parent_link(caller.thread_id, parent_id);
    if (prefetching_lookup_count_ > 0) --prefetching_lookup_count_;
  }
  co_return entry;
}

Task<Result<NodeEntry>> MountedFileSystem::lookup_for_repair(const Node& parent, const std::string& name) {
  Result<Attributes> file = co_await client_.lookup({parent.file_id, name});
  if (!file) {
    nodes_.mark_as_missing(parent.id, name);
    co_return Failure(file.error());
  }
  nodes_.get_node(parent.id).has_subdirectory = true;
  Node* node = path_repair_.find_moved_node(parent, name, *file);
  if (node == nullptr) co_return add_entry(parent, name, std::move(*file));
  ++node->lookup_count;
  co_return NodeEntry{node->id, std::move(*file)};
}

Task<Result<Attributes>> MountedFileSystem::find_entry(const Caller& caller, const Node& parent,
                                                       const std::string& name) {
  // For user 0 this only takes the root directory's lease, which the kernel's caching of its entries requires.
  if (!caller.is_root() || parent.id == kRootNodeId) HLFS_CO_TRY(co_await authorize_directory(caller, parent, X_OK));
  const LookupOptions options{.expects_create = parent.expects_create, .expects_read = prefetching_lookup_count_ > 0};
  co_return co_await client_.lookup({parent.file_id, name}, options);
}

Task<Result<NodeVisibility>> MountedFileSystem::select_visibility(const Caller& caller, TargetLookup lookup,
                                                                  const Result<Attributes>& file) {
  if (file && !is_regular_file(*file) && !is_directory(*file) && !is_symlink(*file)) {
    co_return co_await authorize_special_file(client_.get_runtime(), caller, *file);
  }
  lookup.has_found_directory = file && is_directory(*file);
  if (!file && !has_error(file, ErrorCode::kNotFound)) co_return NodeVisibility::kPublic;
  const Node* node = nodes_.find_public_child(lookup.parent_id, lookup.name.name);
  if (file && refused_calls_.requires_private_node(caller.thread_id, lookup.name, node))
    co_return NodeVisibility::kPrivate;
  if (file && !lookup.has_found_directory && !ancestor_check_.follows_other_directory(lookup))
    co_return NodeVisibility::kPublic;
  co_return co_await ancestor_check_.check_lookup(std::move(lookup));
}

// The repeated rename of a name to itself looks it up twice, and the kernel must get one node for both operands.
Node* MountedFileSystem::find_own_private_node(const Caller& caller, const Node& parent, const std::string& name) {
  const auto* lookup = threads_.get_state(caller.thread_id).recent_lookups.find_lookup(parent.id, name);
  Node* node = lookup == nullptr ? nullptr : nodes_.find_node(lookup->node_id);
  if (node == nullptr || !node->is_private || node->is_name_missing || node != nodes_.find_child(parent.id, name))
    return nullptr;
  return refused_calls_.requires_private_node(caller.thread_id, node->name, nullptr) ? node : nullptr;
}

Task<Result<DirectoryStream*>> MountedFileSystem::open_directory(Caller caller, NodeId node_id) {
  threads_.take_state(caller.thread_id);
  const Node& node = nodes_.get_node(node_id);
  if (paths_.observe_request(node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, node));
  if (!caller.is_root()) HLFS_CO_TRY(co_await authorize_directory(caller, node, R_OK));
  paths_.observe_open(node_id, caller.thread_id);
  auto stream = std::make_unique<DirectoryStream>(client_, node.file_id);
  DirectoryStream* result = stream.get();
  streams_[result] = std::move(stream);
  co_return result;
}

void MountedFileSystem::release_directory(NodeId node_id, DirectoryStream* stream) {
  paths_.observe_release(node_id);
  streams_.erase(stream);
}

Task<Result<Attributes>> MountedFileSystem::authorize_directory(const Caller& caller, const Node& directory,
                                                                int access_mask) {
  Result<Attributes> attributes = co_await client_.get_directory_attributes(directory.file_id);
  if (has_error(attributes, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
  if (attributes) HLFS_CO_TRY(hlfs::check_access(caller, *attributes, access_mask));
  co_return attributes;
}

NodeEntry MountedFileSystem::add_entry(const Node& parent, const std::string& name, Attributes attributes,
                                       NodeVisibility visibility) {
  Node& node = nodes_.add_lookup(parent, name, attributes, visibility);
  if (is_directory(attributes)) node.resolved_at = get_time();
  const NodeId node_id = node.id;
  if (nodes_.get_node_count() > options_.maximum_node_count && eviction_.empty()) eviction_.spawn(evict_nodes());
  return {node_id, std::move(attributes)};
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
