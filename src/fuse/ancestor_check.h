// The kernel refuses a rename without a request if, in its own tree, one operand is an ancestor of the other's parent.
// Above a directory that another mount has moved, that tree is outdated until the PathMonitor has repaired it. The
// check compares inodes, so it passes if the former ancestor's name resolves to a private node. See
// journal/fuse-semantics.md.
#pragma once

#include <vector>

#include "client/client.h"
#include "common/hint_cache.h"
#include "fuse/kernel_cache.h"
#include "fuse/node_table.h"
#include "fuse/refused_calls.h"
#include "fuse/thread_history.h"

namespace hlfs {

// A lookup that may be that of a directory rename's target.
struct TargetLookup {
  uint32_t thread_id = 0;
  NodeId parent_id = 0;
  EntryName name;
  bool has_found_directory = false;
  Instant start_time;
  RecentLookups::Lookup previous;  // The source, unless the kernel has that cached.
};

class AncestorCheck {
 public:
  AncestorCheck(Client& client, NodeTable& nodes, KernelCache& kernel_cache, RefusedCalls& refused_calls)
      : client_(client), nodes_(nodes), kernel_cache_(kernel_cache), refused_calls_(refused_calls) {}

  // Whether the previous lookup found a directory other than the parent. A file is not worth a check otherwise.
  bool follows_other_directory(const TargetLookup& lookup);
  // Returns the kind of node for the reply. Fails with ESTALE if the kernel may already hold a former ancestor.
  Task<Result<NodeVisibility>> check_lookup(TargetLookup lookup);
  // Returns `timeout` if the kernel may cache the entry of `directory`, and otherwise 0. A cached entry hides the
  // lookup of a rename's source.
  Duration limit_timeout(Node& directory, Duration timeout);

 private:
  // Returns those of `ancestor_ids` that the servers do not have above `directory_id`.
  Task<Result<std::vector<NodeId>>> find_former_ancestors(NodeId directory_id, std::vector<NodeId> ancestor_ids);
  // Returns the ancestors of the lookup's parent that the kernel may have resolved as the source.
  std::vector<NodeId> find_possible_sources(const TargetLookup& lookup);
  Task<Result<NodeVisibility>> refuse_lookup(TargetLookup lookup, std::vector<NodeId> source_ids);
  // Whether the caller holds the lock of the node's parent, as a rename of that node does.
  Task<bool> is_parent_locked(NodeId node_id);
  Task<Result<bool>> is_target_a_former_ancestor(const TargetLookup& lookup);
  // Whether leases confirm the kernel's tree above `directory_id`. Requests the first lease that is missing.
  bool is_path_confirmed(NodeId directory_id);
  Task<> request_lease(FileId directory_id);
  Task<> wait_until_uncached(const std::vector<NodeId>& node_ids);
  Instant get_time() { return client_.get_runtime().get_time(); }

  Client& client_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  RefusedCalls& refused_calls_;
  // By thread id, of a revalidation that refuse_lookup has ended. The source was resolved before that, and its entry
  // may have expired when the plain lookup arrives.
  HintCache<uint32_t, Instant> revalidation_start_times_{256};
  TaskScope lease_request_;
};

}  // namespace hlfs
