#include "fuse/names/name_lookup.h"

#include <algorithm>
#include <utility>

#include "common/event_counter.h"
#include "fuse/names/link_target_check.h"
#include "fuse/names/rename_target_check.h"

namespace hlfs {
namespace {

constexpr int kPrefetchingLookupsPerRead = 16;

// The kernel opens a FIFO or a device without a request.
bool may_leave_hidden_reference(const SystemCall& call, const Attributes& file) {
  const bool is_special = !is_regular_file(file) && !is_directory(file) && !is_symlink(file);
  return call.may_leave_hidden_reference() || (is_special && call.opens_file());
}

}  // namespace

void NameLookup::expect_reads() { prefetching_lookup_count_ = kPrefetchingLookupsPerRead; }

Task<Result<NodeEntry>> NameLookup::lookup(Caller caller, NodeId parent_id, std::string name) {
  Node& parent = mount_.nodes.get_node(parent_id);
  if (mount_.orphans.is_dropping(parent_id, name) && mount_.kernel_cache.is_own_thread(caller.thread_id)) {
    co_return mount_.orphans.answer_own_lookup();
  }
  if (mount_.path_repair.is_resolving() && mount_.kernel_cache.is_own_thread(caller.thread_id)) {
    co_return co_await lookup_for_repair(caller, parent, name);
  }
  Result<NodeEntry> entry = co_await resolve_name(caller, parent, name);
  record_result(caller, parent, name, entry ? &*entry : nullptr);
  if (entry) co_return entry;

  // After any error but ENOMEM and EINTR, fuse_dentry_revalidate drops the entry and detaches the mounts below it.
  const Node* revalidated = mount_.nodes.find_entry(parent_id, name);
  if (revalidated != nullptr && !has_error(entry, ErrorCode::kNotFound) && co_await has_mount_below(revalidated->id)) {
    count_event<"fuse.mount_point_kept">();
    co_return make_error(ErrorCode::kOutOfMemory);
  }
  mount_.nodes.remove_entry(parent_id, name);
  co_return entry;
}

Task<Result<NodeEntry>> NameLookup::lookup_for_repair(const Caller& caller, const Node& parent,
                                                      const std::string& name) {
  Result<Attributes> file = co_await mount_.client.lookup({parent.file_id, name});
  if (!file) {
    mount_.nodes.remove_entry(parent.id, name);
    co_return Failure(file.error());
  }
  Node* node = mount_.path_repair.find_moved_node(parent, name, *file);
  if (node == nullptr) co_return mount_.add_entry(caller, parent, name, std::move(*file));
  ++node->lookup_count;
  co_return NodeEntry{node->id, std::move(*file)};
}

Task<Result<NodeEntry>> NameLookup::resolve_name(const Caller& caller, Node& parent, const std::string& name) {
  TargetLookup target{
      .thread_id = caller.thread_id,
      .parent_id = parent.id,
      .name = {parent.file_id, name},
      .start_time = mount_.get_time(),
      .previous = mount_.threads.get_recent_lookups(caller.thread_id).get_previous_lookup(parent.id, name)};
  mount_.observe_request(caller, parent);
  Result<Attributes> file = co_await find_file(caller, parent, name);
  if (mount_.link_counts.drops_needed_entry(parent.id, name, file) &&
      !mount_.kernel_cache.is_own_thread(caller.thread_id)) {
    co_await mount_.link_counts.wait_for_removal(parent.id, name);
  }
  if (co_await should_hide_rename_target(mount_, caller.thread_id, parent, name, file)) {
    file = make_error(ErrorCode::kNotFound);
  }
  if (co_await should_hide_link_target(mount_, caller.thread_id, parent, name, file)) {
    co_return make_error(ErrorCode::kNotFound);
  }
  if (file) {
    Node* node = is_directory(*file) ? mount_.nodes.find_directory(parent.id, name, get_file_id(*file))
                                     : mount_.nodes.find_file(get_file_id(*file));
    if (node != nullptr) co_await mount_.store_permissions(caller, *node, *file);
  }
  if (file && is_regular_file(*file)) co_await mount_.sizes.prepare_lookup(caller.thread_id, get_file_id(*file));
  HLFS_CO_TRY_ASSIGN(const NodeVisibility visibility, co_await select_visibility(caller, std::move(target), file));
  if (mount_.orphans.is_dropping(parent.id, name)) co_await mount_.orphans.wait_for_notification();
  if (!file) co_return Failure(std::move(file.error()));
  if (mount_.path_repair.is_resolving()) co_await mount_.path_repair.wait_for_move(get_file_id(*file));

  if (Node* node = find_own_private_node(caller, parent, name); node != nullptr && node->file_id == file->file_id()) {
    ++node->lookup_count;
    co_return NodeEntry{node->id, std::move(*file)};
  }
  const bool may_link = mount_.threads.get_state(caller.thread_id).link_source.has_value();
  if (const Node* node = mount_.nodes.find_file(get_file_id(*file));
      node != nullptr &&
      (may_link ? node->kernel_link_count == 0 : mount_.link_counts.needs_refresh(*node, parent.id, name))) {
    count_event<"fuse.link_count_refreshed">();
    if (may_link) mount_.link_counts.record_pending_link(node->id);
    co_await mount_.kernel_cache.refresh_attributes({node->id});
  }
  if (is_directory(*file) && visibility == NodeVisibility::kPublic &&
      mount_.nodes.find_entry(parent.id, name) == nullptr) {
    co_await follow_rename(caller, parent, name, get_file_id(*file));
  }
  NodeEntry entry = mount_.add_entry(caller, parent, name, std::move(*file), visibility);
  if (may_leave_hidden_reference(mount_.leased_paths.get_call(caller.thread_id), entry.attributes) &&
      !mount_.kernel_cache.is_own_thread(caller.thread_id)) {
    mount_.paths.mark_possible(mount_.nodes.get_node(entry.node_id));
  }
  co_return entry;
}

// Gives `name` to a held node of the directory in the same parent, because getcwd would fail in one of two nodes. The
// lookup's reply then moves the kernel's entry, for which __d_unalias needs no lock within one parent.
Task<> NameLookup::follow_rename(const Caller& caller, const Node& parent, const std::string& name,
                                 FileId directory_id) {
  const auto find_held_node = [&]() -> Node* {
    if (mount_.nodes.find_directory(parent.id, name, directory_id) != nullptr) return nullptr;
    for (Node* node : mount_.nodes.find_nodes(directory_id)) {
      if (node->parent_id == parent.id && !node->is_private && !node->is_being_changed &&
          mount_.references.get_level(*node) >= ReferenceLevel::kHeld) {
        return node;
      }
    }
    return nullptr;
  };
  const Node* held = find_held_node();
  if (held == nullptr) co_return;
  const EntryName former_name = held->name;
  // vfs_rename would succeed without a request if the former name is its source.
  if ((co_await mount_.processes.read_call(caller.thread_id)).may_rename()) co_return;
  // The lookup may have used an outdated lease.
  const Result<EntryName> current_name = co_await mount_.client.get_directory_name(directory_id);
  if (!current_name || *current_name != EntryName{parent.file_id, name}) co_return;
  if (Node* node = find_held_node();
      node != nullptr && node->name == former_name && !mount_.path_repair.may_have_moved(*node)) {
    mount_.nodes.move_entry(*node, parent.id, former_name.name, parent, name);
  }
}

Task<Result<Attributes>> NameLookup::find_file(const Caller& caller, const Node& parent, const std::string& name) {
  if (const Node* node = mount_.link_counts.find_corrected_node(parent.id, name);
      node != nullptr && mount_.kernel_cache.is_own_thread(caller.thread_id)) {
    return mount_.client.get_attributes(node->file_id);
  }
  const LookupOptions options{.expects_create = parent.expects_create, .expects_read = prefetching_lookup_count_ > 0};
  return mount_.leased_paths.lookup(caller.thread_id, parent, {parent.file_id, name}, options);
}

void NameLookup::record_result(const Caller& caller, const Node& parent, const std::string& name,
                               const NodeEntry* entry) {
  mount_.threads.get_recent_lookups(caller.thread_id).record_lookup(parent.id, name, entry ? entry->node_id : 0);
  if (mount_.refused_calls.has_refusal(caller.thread_id)) {
    const Node* node = mount_.nodes.find_entry(parent.id, name);
    mount_.refused_calls.record_lookup(caller.thread_id, {parent.file_id, name}, entry != nullptr,
                                       node != nullptr && node->is_directory());
    if (entry != nullptr) mount_.refused_calls.record_permissions(caller, {parent.file_id, name}, entry->attributes);
  }
  if (entry == nullptr || is_directory(entry->attributes)) return;
  const Attributes& file = entry->attributes;
  if (Refusal* link = mount_.refused_calls.find_readable_link(caller.thread_id))
    link->node_ids.push_back(entry->node_id);
  if (prefetching_lookup_count_ > 0) --prefetching_lookup_count_;
  if (caller.thread_id == 0) {
    mount_.threads.record_anonymous_lookup(get_file_id(file), parent.id, {parent.file_id, name}, mount_.get_time());
  }
  mount_.threads.get_state(caller.thread_id).record_file({entry->node_id, {parent.file_id, name}}, is_symlink(file));
}

// The lookup of another system call, such as an open with O_PATH, shows that the refused link has ended.
Task<> NameLookup::remove_ended_link(uint32_t thread_id) {
  const SystemCall call = co_await mount_.processes.read_call(thread_id);
  const std::vector<std::string> paths = co_await mount_.leased_paths.read_call_paths(thread_id);
  const Refusal* link = mount_.refused_calls.find_readable_link(thread_id);
  if (link == nullptr || call.is_unreadable()) co_return;
  if (call != link->call || (!paths.empty() && paths != link->paths)) mount_.refused_calls.remove_refusals(thread_id);
}

Task<Result<NodeVisibility>> NameLookup::select_visibility(const Caller& caller, TargetLookup lookup,
                                                           const Result<Attributes>& file) {
  if (!file) {
    if (!has_error(file, ErrorCode::kNotFound)) co_return NodeVisibility::kPublic;
    co_return co_await ancestor_check_.check_lookup(std::move(lookup));
  }
  if (is_directory(*file)) {
    lookup.directory_id = get_file_id(*file);
  } else if (co_await is_renamed_source(lookup, *file)) {
    count_event<"fuse.source_renamed_to_target">();
    co_return NodeVisibility::kPrivate;
  }
  if (mount_.refused_calls.find_readable_link(caller.thread_id) != nullptr)
    co_await remove_ended_link(caller.thread_id);
  // Callers without a thread id share their refusals, and one of them may be about to open the file.
  if (mount_.refused_calls.has_refusal(caller.thread_id) && (caller.thread_id != 0 || is_directory(*file))) {
    const Node* directory = mount_.nodes.find_directory(lookup.parent_id, lookup.name.name, get_file_id(*file));
    if (mount_.refused_calls.requires_private_node(caller.thread_id, lookup.name, directory)) {
      // A repeated removal can end without a request. A later O_PATH descriptor must not keep a private node.
      const SystemCall call = co_await mount_.processes.read_call(caller.thread_id);
      const bool has_removal_ended =
          call.get_open_flags() &&
          mount_.refused_calls.take_refusal(caller.thread_id, Refusal::Kind::kRemoval, lookup.name);
      if (!has_removal_ended) co_return NodeVisibility::kPrivate;
    }
  }
  // The previous lookup of a caller without a thread id is unknown.
  if (!is_directory(*file) && caller.thread_id != 0 && !ancestor_check_.follows_other_directory(lookup)) {
    co_return NodeVisibility::kPublic;
  }
  co_return co_await ancestor_check_.check_lookup(std::move(lookup));
}

// vfs_rename succeeds without a request if both names have resolved to one inode. That is wrong if the file never had
// both, because another mount has renamed the source to the target between the two lookups.
Task<bool> NameLookup::is_renamed_source(const TargetLookup& lookup, const Attributes& file) {
  const Node* node = mount_.nodes.find_file(get_file_id(file));
  if (node == nullptr) co_return false;
  const bool is_revalidation = mount_.nodes.find_entry(lookup.parent_id, lookup.name.name) == node;
  std::optional<EntryName> source;
  if (lookup.thread_id == 0) {
    source = mount_.threads.find_anonymous_lookup(node->file_id, lookup.name, lookup.start_time);
  } else if (const Node* parent = mount_.nodes.find_node(lookup.previous.parent_id);
             parent != nullptr && lookup.previous.node_id == node->id) {
    source = {parent->file_id, lookup.previous.name};
  }
  if (!source || *source == lookup.name) co_return false;

  // Unless the call is known to be a rename, an entry that may have mounts is not dropped.
  const SystemCall call = co_await mount_.processes.read_call(lookup.thread_id);
  if (!call.may_rename() || (call.is_unknown() && is_revalidation)) co_return false;
  if (file.link_count() == 1) co_return true;
  const Result<Attributes> current = co_await mount_.client.lookup(*source);
  if (lookup.thread_id == 0 &&
      !mount_.threads.find_anonymous_lookup(get_file_id(file), lookup.name, lookup.start_time)) {
    co_return false;
  }
  if (!current || current->file_id() != file.file_id()) co_return true;
  co_return !call.is_unknown() && current->change_time() != file.change_time();
}

// The repeated rename of a name to itself looks it up twice, and the kernel must get one node for both operands.
Node* NameLookup::find_own_private_node(const Caller& caller, const Node& parent, const std::string& name) {
  const auto* lookup = mount_.threads.get_state(caller.thread_id).recent_lookups.find_lookup(parent.id, name);
  Node* node = lookup == nullptr ? nullptr : mount_.nodes.find_node(lookup->node_id);
  if (node == nullptr || !node->is_private || node != mount_.nodes.find_entry(parent.id, name)) return nullptr;
  return mount_.refused_calls.requires_private_node(caller.thread_id, node->name, nullptr) ? node : nullptr;
}

Task<bool> NameLookup::has_mount_below(NodeId node_id) {
  const auto mount_points = co_await mount_.processes.list_mount_points();
  co_return std::ranges::any_of(mount_points, [&](const std::vector<std::string>& names) {
    return std::ranges::count(mount_.nodes.find_path(names), node_id, &Node::id) != 0;
  });
}

}  // namespace hlfs
