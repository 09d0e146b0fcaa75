#include "fuse/names/ancestor_check.h"

#include <algorithm>

#include "common/event_counter.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// A lock that stays held for this long during a request is the caller's.
constexpr Duration kLockTimeout = 200ms;

}  // namespace

bool AncestorCheck::follows_other_directory(const TargetLookup& lookup) {
  if (lookup.previous.node_id == lookup.parent_id) return false;
  const Node* previous = nodes_.find_node(lookup.previous.node_id);
  return previous != nullptr && previous->type == proto::FILE_TYPE_DIRECTORY;
}

Task<Result<NodeVisibility>> AncestorCheck::check_lookup(TargetLookup lookup) {
  if (refused_calls_.take_refusal(lookup.thread_id, Refusal::Kind::kLookup, lookup.name)) {
    // No second repetition is left, neither for the target if this is the source, nor for the RENAME request.
    std::ignore = refused_calls_.add_refusal(lookup.thread_id, {Refusal::Kind::kRemoval, std::move(lookup.name)});
    co_return NodeVisibility::kPrivate;
  }
  if (std::vector<NodeId> source_ids = find_possible_sources(lookup); !source_ids.empty()) {
    HLFS_CO_TRY_ASSIGN(source_ids, co_await find_former_ancestors(lookup.parent_id, std::move(source_ids)));
    // mkdir, mknod, symlink and link do not repeat a lookup that fails with ESTALE.
    for (const NodeId source_id : source_ids) {
      if (co_await is_parent_locked(source_id)) co_return refuse_lookup(std::move(lookup), std::move(source_ids));
    }
  }
  if (lookup.directory_id == 0 || lookup.previous.node_id == lookup.parent_id) co_return NodeVisibility::kPublic;
  HLFS_CO_TRY_ASSIGN(const bool is_former_ancestor, co_await is_target_a_former_ancestor(lookup));
  if (!is_former_ancestor) co_return NodeVisibility::kPublic;
  count_event<"fuse.target_is_former_ancestor">();
  co_return NodeVisibility::kPrivate;
}

Result<NodeVisibility> AncestorCheck::refuse_lookup(TargetLookup lookup, std::vector<NodeId> source_ids) {
  // The kernel ignores the error of a revalidation. Any other node ends that, and a plain lookup follows.
  if (nodes_.find_entry(lookup.parent_id, lookup.name.name) != nullptr) return NodeVisibility::kPrivate;
  count_event<"fuse.source_is_former_ancestor">();
  return refused_calls_.add_refusal(lookup.thread_id,
                                    {Refusal::Kind::kLookup, std::move(lookup.name), std::move(source_ids)});
}

Task<bool> AncestorCheck::is_parent_locked(NodeId node_id) {
  const Node* node = nodes_.find_node(node_id);
  if (node == nullptr) co_return false;
  co_return !co_await run_with_timeout(client_.get_runtime(), kLockTimeout,
                                       kernel_cache_.wait_for_lock(node->parent_id));
}

Task<Result<std::vector<NodeId>>> AncestorCheck::find_former_ancestors(NodeId directory_id,
                                                                       std::vector<NodeId> ancestor_ids) {
  FileId file_id = nodes_.get_node(directory_id).file_id;
  while (!ancestor_ids.empty() && file_id != kRootId) {
    Result<Attributes> directory = Attributes();
    if (std::optional<DirectoryLease> lease = client_.find_lease(file_id, client_.get_runtime().get_time())) {
      directory = std::move(lease->attributes);
    } else {
      directory = co_await client_.get_directory_attributes(file_id);
    }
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
  // Without a thread id, the previous lookup may be that of another caller.
  if (lookup.thread_id != 0 &&
      (!follows_other_directory(lookup) || refused_calls_.has_refused_lookup(lookup.thread_id))) {
    return {};
  }
  std::vector<NodeId> ancestor_ids;
  for (const Node* ancestor : nodes_.get_path_to_root(nodes_.get_node(lookup.parent_id).parent_id)) {
    const bool is_possible = lookup.thread_id == 0 || ancestor->id == lookup.previous.node_id;
    if (is_possible && ancestor->id != kRootNodeId) ancestor_ids.push_back(ancestor->id);
  }
  return ancestor_ids;
}

Task<Result<bool>> AncestorCheck::is_target_a_former_ancestor(const TargetLookup& lookup) {
  const Node* source = nodes_.find_node(lookup.previous.node_id);
  const Node* target = nodes_.find_directory(lookup.parent_id, lookup.name.name, lookup.directory_id);
  if (source == nullptr || target == nullptr) co_return false;
  if (lookup.previous.parent_id == target->id || !nodes_.is_within(lookup.previous.parent_id, target->id))
    co_return false;
  HLFS_CO_TRY_ASSIGN(const auto former_ids, co_await find_former_ancestors(lookup.previous.parent_id, {target->id}));
  if (former_ids.empty()) co_return false;
  co_return co_await is_parent_locked(lookup.previous.node_id);
}

}  // namespace hlfs
