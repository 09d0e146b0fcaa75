// The kernel refuses a rename without a request if, in its own tree, one operand is an ancestor of the other's parent.
// Above a directory that another mount has moved, that tree is outdated until the PathMonitor has repaired it. The
// check compares inodes, so it passes if the former ancestor's name resolves to a private node. See
// journal/fuse-semantics.md.
#pragma once

#include <vector>

#include "client/client.h"
#include "fuse/caller/refused_calls.h"
#include "fuse/caller/thread_history.h"
#include "fuse/nodes/node_table.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

// A lookup that may be that of a rename's target.
struct TargetLookup {
  uint32_t thread_id = 0;
  NodeId parent_id = 0;
  EntryName name;
  FileId directory_id;  // Of the directory that was found, or 0.
  Instant start_time;
  RecentLookups::Lookup previous;  // The source.
};

class AncestorCheck {
 public:
  AncestorCheck(Client& client, NodeTable& nodes, KernelCache& kernel_cache, RefusedCalls& refused_calls)
      : client_(client), nodes_(nodes), kernel_cache_(kernel_cache), refused_calls_(refused_calls) {}

  // Whether the previous lookup found a directory other than the parent. A file is not worth a check otherwise.
  bool follows_other_directory(const TargetLookup& lookup);
  // Returns the kind of node for the reply. Fails with ESTALE if the kernel may already hold a former ancestor.
  Task<Result<NodeVisibility>> check_lookup(TargetLookup lookup);

 private:
  // Returns those of `ancestor_ids` that the servers do not have above `directory_id`.
  Task<Result<std::vector<NodeId>>> find_former_ancestors(NodeId directory_id, std::vector<NodeId> ancestor_ids);
  // Returns the ancestors of the lookup's parent that the kernel may have resolved as the source.
  std::vector<NodeId> find_possible_sources(const TargetLookup& lookup);
  Result<NodeVisibility> refuse_lookup(TargetLookup lookup, std::vector<NodeId> source_ids);
  // Whether the caller holds the lock of the node's parent, as a rename of that node does.
  Task<bool> is_parent_locked(NodeId node_id);
  Task<Result<bool>> is_target_a_former_ancestor(const TargetLookup& lookup);

  Client& client_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  RefusedCalls& refused_calls_;
};

}  // namespace hlfs
