// What the operations of a mount share: the model of the kernel's caches, and the steps that many requests have.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client/client.h"
#include "fuse/entry_eviction.h"
#include "fuse/file_system_options.h"
#include "fuse/kernel_cache.h"
#include "fuse/leased_paths.h"
#include "fuse/link_counts.h"
#include "fuse/node_references.h"
#include "fuse/node_table.h"
#include "fuse/orphan_keeper.h"
#include "fuse/path_monitor.h"
#include "fuse/permissions.h"
#include "fuse/process_inspector.h"
#include "fuse/refused_calls.h"
#include "fuse/reply_sizes.h"
#include "fuse/request_guard.h"
#include "fuse/thread_history.h"

namespace hlfs {

// Counts as one lookup of the node. The kernel must cache neither the name nor the attributes.
struct NodeEntry {
  NodeId node_id = 0;
  Attributes attributes;
};

struct MountState {
  MountState(Client& client, KernelCache& kernel_cache, ProcessInspector& processes, FileSystemOptions options)
      : client(client), kernel_cache(kernel_cache), processes(processes), options(options) {}

  // The first step of every request that can follow a path resolution. Fails with ESTALE if an outdated entry may have
  // led to `node`. For a lookup in `node`, `revalidated_id` is the node of the entry that the kernel has, or 0.
  Task<Status> admit_request(const Caller& caller, Node& node, NodeId revalidated_id = 0);
  // The same for a request on the file at the end of a path, and not on one of its entries.
  Task<Status> admit_file_request(const Caller& caller, Node& node);

  // Returns attributes of a directory whose mode and owner are current.
  Task<Result<Attributes>> get_parent_attributes(const Caller& caller, FileId directory_id);
  // Fails unless the caller has `access_mask` to the directory. Returns its attributes, unless the caller is a
  // superuser.
  Task<Result<std::optional<Attributes>>> authorize_directory(const Caller& caller, const Node& directory,
                                                              int access_mask);
  // Whether fs.protected_`kind` applies to a file of `owner_id` in the directory.
  Task<Result<bool>> is_protected(const Caller& caller, FileId directory_id, uint32_t owner_id, std::string_view kind);

  // For a reply, about to be sent, that gives the kernel this name.
  NodeEntry add_entry(const Caller& caller, const Node& parent, const std::string& name, Attributes attributes,
                      NodeVisibility visibility = NodeVisibility::kPublic);

  Instant get_time() const { return client.get_runtime().get_time(); }

  Client& client;
  KernelCache& kernel_cache;
  ProcessInspector& processes;
  FileSystemOptions options;
  NodeTable nodes;
  ThreadHistory threads;
  RefusedCalls refused_calls{client.get_runtime()};
  LinkCounts link_counts{client.get_runtime(), nodes, kernel_cache};
  ReplySizes sizes{nodes, kernel_cache, processes};
  NodeReferences references{client.get_runtime(), nodes, processes};
  PathRepair path_repair{client, nodes, references, kernel_cache};
  PathMonitor paths{client, nodes, references, path_repair};
  OperandPredictor predictor{client, nodes, processes, options.can_refresh_attributes};
  LeasedPaths leased_paths{client, nodes, paths, processes, refused_calls, predictor};
  RequestGuard guard{client.get_runtime(), nodes, threads, paths, processes};
  EntryEviction eviction{client, nodes, references, kernel_cache, options.maximum_node_count};
  OrphanKeeper orphans{client, nodes, kernel_cache};
};

}  // namespace hlfs
