#include "fuse/ancestor_check.h"

#include <algorithm>

#include "common/event_counter.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// Covers the delays of a caller between a reply and the start of its timeout, and between two lookups.
constexpr Duration kSchedulingMargin = 200ms;
// While a former ancestor is not cached, only lookups that directly follow its own are refused.
constexpr Duration kUncachedDuration = 1min;
// A lock that stays held for this long during a request is the caller's.
constexpr Duration kLockTimeout = 200ms;

}  // namespace

bool AncestorCheck::follows_other_directory(const TargetLookup& lookup) {
  if (lookup.previous.node_id == lookup.parent_id) return false;
  const Node* previous = nodes_.find_node(lookup.previous.node_id);
  return previous != nullptr && previous->type == proto::FILE_TYPE_DIRECTORY;
}

Task<Result<NodeVisibility>> AncestorCheck::check_lookup(TargetLookup lookup) {
  if (const Instant* start_time = revalidation_start_times_.find(lookup.thread_id)) {
    lookup.start_time = *start_time;
    revalidation_start_times_.erase(lookup.thread_id);
  }
  if (refused_calls_.take_refusal(lookup.thread_id, Refusal::Kind::kLookup, lookup.name)) {
    // No second repetition is left, neither for the target if this is the source, nor for the RENAME request.
    std::ignore = refused_calls_.add_refusal(lookup.thread_id, {Refusal::Kind::kRemoval, std::move(lookup.name)});
    co_return NodeVisibility::kPrivate;
  }
  if (std::vector<NodeId> source_ids = find_possible_sources(lookup); !source_ids.empty()) {
    HLFS_CO_TRY_ASSIGN(source_ids, co_await find_former_ancestors(lookup.parent_id, std::move(source_ids)));
    // mkdir, mknod, symlink and link do not repeat a lookup that fails with ESTALE.
    for (const NodeId source_id : source_ids) {
      if (co_await is_parent_locked(source_id))
        co_return co_await refuse_lookup(std::move(lookup), std::move(source_ids));
    }
  }
  if (!lookup.has_found_directory || lookup.previous.node_id == lookup.parent_id) co_return NodeVisibility::kPublic;
  HLFS_CO_TRY_ASSIGN(const bool is_former_ancestor, co_await is_target_a_former_ancestor(lookup));
  if (!is_former_ancestor) co_return NodeVisibility::kPublic;
  count_event<"fuse.target_is_former_ancestor">();
  co_return NodeVisibility::kPrivate;
}

Task<Result<NodeVisibility>> AncestorCheck::refuse_lookup(TargetLookup lookup, std::vector<NodeId> source_ids) {
  // The kernel ignores the error of a revalidation. Any other node ends that, and a plain lookup follows.
  if (nodes_.find_entry(lookup.parent_id, lookup.name.name) != nullptr) {
    revalidation_start_times_.insert(lookup.thread_id, lookup.start_time);
    co_return NodeVisibility::kPrivate;
  }
  count_event<"fuse.source_is_former_ancestor">();
  co_await wait_until_uncached(source_ids);
  co_return refused_calls_.add_refusal(lookup.thread_id,
                                       {Refusal::Kind::kLookup, std::move(lookup.name), std::move(source_ids)});
}

Task<bool> AncestorCheck::is_parent_locked(NodeId node_id) {
  const Node* node = nodes_.find_node(node_id);
  if (node == nullptr) co_return false;
  co_return !co_await run_with_timeout(client_.get_runtime(), kLockTimeout,
                                       kernel_cache_.wait_for_lock(node->parent_id));
}

Duration AncestorCheck::limit_timeout(Node& directory, Duration timeout) {
  if (timeout == 0ns || get_time() < directory.uncached_until || !is_path_confirmed(directory.parent_id)) return {};
  directory.cached_until = get_time() + timeout + kSchedulingMargin;
  return timeout;
}

bool AncestorCheck::is_path_confirmed(NodeId directory_id) {
  FileId file_id = nodes_.get_node(directory_id).file_id;
  for (const NodeId ancestor_id : nodes_.get_ancestor_ids(directory_id)) {
    const std::optional<DirectoryLease> lease = client_.find_lease(file_id, get_time());
    if (!lease && lease_request_.empty()) lease_request_.spawn(request_lease(file_id));
    file_id = nodes_.get_node(ancestor_id).file_id;
    if (!lease || lease->attributes.parent_id() != file_id) return false;
  }
  return true;
}

Task<> AncestorCheck::request_lease(FileId directory_id) {
  std::ignore = co_await client_.get_directory_attributes(directory_id);
}

Task<Result<std::vector<NodeId>>> AncestorCheck::find_former_ancestors(NodeId directory_id,
                                                                       std::vector<NodeId> ancestor_ids) {
  FileId file_id = nodes_.get_node(directory_id).file_id;
  while (!ancestor_ids.empty() && file_id != kRootId) {
    const Result<Attributes> directory = co_await client_.get_directory_attributes(file_id);
    if (has_error(directory, ErrorCode::kFileDeleted) || (directory && directory->link_count() == 0)) break;
    if (!directory) co_return Failure(directory.error());
    file_id = FileId{directory->parent_id()};
    std::erase_if(ancestor_ids, [&](NodeId id) {
      const Node* ancestor = nodes_.find_node(id);
      return ancestor == nullptr || ancestor->file_id == file_id;
    });
  }
  co_return ancestor_ids;
}

std::vector<NodeId> AncestorCheck::find_possible_sources(const TargetLookup& lookup) {
  std::vector<NodeId> ancestor_ids = nodes_.get_ancestor_ids(lookup.parent_id);
  if (lookup.thread_id == 0) return ancestor_ids;  // The previous lookup may be that of another caller.
  if (refused_calls_.has_refused_lookup(lookup.thread_id)) return {};
  std::erase_if(ancestor_ids, [&](NodeId id) {
    return id != lookup.previous.node_id && nodes_.get_node(id).cached_until <= lookup.start_time;
  });
  return ancestor_ids;
}

Task<Result<bool>> AncestorCheck::is_target_a_former_ancestor(const TargetLookup& lookup) {
  const Node* source = nodes_.find_node(lookup.previous.node_id);
  const Node* target = nodes_.find_public_child(lookup.parent_id, lookup.name.name);
  if (source == nullptr || target == nullptr) co_return false;
  if (std::ranges::count(nodes_.get_ancestor_ids(source->parent_id), target->id) == 0) co_return false;
  HLFS_CO_TRY_ASSIGN(const auto former_ids, co_await find_former_ancestors(source->parent_id, {target->id}));
  if (former_ids.empty()) co_return false;
  co_return co_await is_parent_locked(lookup.previous.node_id);
}

// Afterwards the nodes are possible sources only after their lookups, so no system call is refused twice.
Task<> AncestorCheck::wait_until_uncached(const std::vector<NodeId>& node_ids) {
  const Instant now = get_time();
  Instant deadline = now;
  for (const NodeId id : node_ids) {
    if (Node* node = nodes_.find_node(id)) {
      node->uncached_until = now + kUncachedDuration;
      deadline = std::max(deadline, node->cached_until);
    }
  }
  if (deadline != now) co_await sleep_for(client_.get_runtime(), deadline - now);
}

}  // namespace hlfs
