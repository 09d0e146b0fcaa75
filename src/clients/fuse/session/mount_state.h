// What the operations of a mount share: the model of the kernel's caches, and the steps that many requests have.
#pragma once

#include <cstdint>
#include <string>

#include "client/client.h"
#include "fuse/caller/process_inspector.h"
#include "fuse/caller/refused_calls.h"
#include "fuse/caller/thread_history.h"
#include "fuse/content/reply_sizes.h"
#include "fuse/names/entry_eviction.h"
#include "fuse/names/leased_paths.h"
#include "fuse/names/path_monitor.h"
#include "fuse/nodes/link_counts.h"
#include "fuse/nodes/node_references.h"
#include "fuse/nodes/node_table.h"
#include "fuse/nodes/orphan_keeper.h"
#include "fuse/nodes/owner_monitor.h"
#include "fuse/nodes/permissions.h"
#include "fuse/session/file_system_options.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

// Counts as one lookup of the node. The kernel must cache neither the name nor the attributes.
struct NodeEntry {
  NodeId node_id = 0;
  Attributes attributes;
};

struct MountState {
  MountState(Client& client, KernelCache& kernel_cache, ProcessInspector& processes, FileSystemOptions options)
      : client(client), kernel_cache(kernel_cache), processes(processes), options(options) {}

  // The first step of every request that can follow a path resolution.
  void observe_request(const Caller& caller, Node& node) { references.observe_request(caller.thread_id, node); }

  // Returns ESTALE, after which the kernel resolves the path again, and gets the public node.
  Failure refuse_private_node(const Caller& caller, const Node& node);

  // Returns attributes of a directory whose mode and owner are current.
  Task<Result<Attributes>> get_parent_attributes(const Caller& caller, FileId directory_id);
  // Repeats the kernel's check of `access_mask` if it may have used an outdated mode. Returns the attributes.
  Task<Result<Attributes>> authorize_directory(const Caller& caller, const Node& directory, int access_mask);

  // Before a reply with `attributes`, which the kernel may discard. Makes it store a changed mode or owner.
  Task<> store_permissions(const Caller& caller, Node& node, const Attributes& attributes);

  // For a reply, about to be sent, that gives the kernel this name.
  NodeEntry add_entry(const Caller& caller, const Node& parent, const std::string& name, Attributes attributes,
                      NodeVisibility visibility = NodeVisibility::kPublic);
  // For the lookup of one of the NodeAliases. Fails for a directory, whose entry the kernel would move.
  Task<Result<NodeEntry>> add_alias_entry(NodeId node_id);

  Instant get_time() const { return client.get_runtime().get_time(); }

  Client& client;
  KernelCache& kernel_cache;
  ProcessInspector& processes;
  FileSystemOptions options;
  NodeTable nodes{options.node_id_offset};
  ThreadHistory threads;
  RefusedCalls refused_calls{client.get_runtime()};
  LinkCounts link_counts{client.get_runtime(), nodes, kernel_cache};
  ReplySizes sizes{nodes, kernel_cache, processes};
  NodeReferences references{client.get_runtime(), nodes, processes};
  OwnerMonitor owners{client, nodes, references, kernel_cache};
  PathRepair path_repair{client, nodes, references, kernel_cache};
  PathMonitor paths{client, nodes, references, path_repair};
  LeasedPaths leased_paths{client, nodes, paths, processes, refused_calls};
  EntryEviction eviction{client, nodes, references, kernel_cache, options.maximum_node_count};
  OrphanKeeper orphans{client, nodes, kernel_cache};
};

}  // namespace hlfs
