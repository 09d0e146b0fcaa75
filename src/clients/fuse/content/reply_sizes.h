// The size of a regular file in each kind of reply. Programs see only that of GETATTR, so the other replies repeat the
// kernel's own size, which SizeUpdater changes while the file is open. See journal/kernel-file-size.md.
#pragma once

#include <cstdint>

#include "fuse/caller/process_inspector.h"
#include "fuse/nodes/node_table.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

// Each method ignores the other types of files.
class ReplySizes {
 public:
  ReplySizes(NodeTable& nodes, KernelCache& kernel_cache, ProcessInspector& processes)
      : nodes_(nodes), kernel_cache_(kernel_cache), processes_(processes) {}

  // Lets the kernel apply the other attributes in the reply to a LOOKUP.
  Task<> prepare_lookup(uint32_t thread_id, FileId file_id);
  // Before a GETATTR reads the attributes. A write that ends at an invalid address returns before it is stored.
  Task<> prepare_stat(uint32_t thread_id, const Node& node);
  // Adjusts a reply with an entry that is about to be sent.
  void prepare_entry_reply(Node& node, Attributes& file);
  // For GETATTR.
  Task<> prepare_stat_reply(uint32_t thread_id, Node& node, Attributes& file);
  // For LINK and SETATTR, whose replies the kernel applies however late their threads run.
  Task<> prepare_assigning_reply(uint32_t thread_id, Node& node, Attributes& file, bool is_truncation);

 private:
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  ProcessInspector& processes_;
};

}  // namespace hlfs
