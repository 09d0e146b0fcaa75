#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "fuse/nodes/node_table.h"
#include "runtime/task.h"

namespace hlfs {

// How a thread of the mount opens a node: by its id with CAP_DAC_READ_SEARCH, or else by its path, a reader's
// descriptor or one of the NodeAliases. A call has no effect if all fail.
struct NodeAddress {
  NodeId node_id = 0;
  std::string path;  // Below the mount point. May be empty or outdated.
  std::vector<uint32_t> reader_thread_ids;
  bool searches_all_processes = false;  // For a descriptor, which takes as long as a scan of /proc.
  // Their descriptors need no directory lock, unlike `path`, but may belong to a read-only bind mount.
  bool prefers_readers = false;
};

// Inspects and changes what the kernel has cached. Each task waits for kernel locks that other requests may hold.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Writes back and drops the pages of a node in a range; a `length` of 0 extends to the end of the file.
  virtual Task<> invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) = 0;
  // Whether one of those calls may be slow only for lack of a processor or a thread.
  virtual bool has_runnable_invalidation() const = 0;
  // Returns the bytes of a node's pages from `offset` up to an absent page, or nothing after a failure. Drops no page.
  // A page that is still being read may be included, with arbitrary bytes.
  virtual Task<std::optional<std::string>> retrieve_pages(NodeId node_id, uint64_t offset, size_t length) = 0;
  // Raises the size of a node to at least `size`, which must be positive, without a change of its pages.
  virtual Task<> raise_size(NodeId node_id, uint64_t size) = 0;
  // Whether the kernel has requests that the mount has not received yet.
  virtual bool has_queued_requests() const = 0;
  // Makes the kernel discard the attributes in the replies to the node's pending requests. stat still returns them.
  virtual void invalidate_attributes(NodeId node_id) = 0;
  // Drops entries, given by parent and name, so that the kernel forgets their nodes once they are unused.
  virtual Task<> invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) = 0;
  // Looks up `name` on a thread of this process. After ENOENT the kernel drops only the entry that it has revalidated.
  virtual Task<> revalidate_entry(NodeAddress parent, std::string name) = 0;
  // Ends a series of those calls, during which umount succeeds but does not end the session.
  virtual Task<> finish_revalidations() = 0;
  // Drops an entry, and marks its inode as removed if that is `node_id`.
  virtual Task<> delete_entry(NodeId parent_id, std::string name, NodeId node_id) = 0;
  // Gives the kernel an unused entry of the node, NodeAliases::get_retaining_name in the root directory. The inode and
  // its pages then outlast its other entries, until the kernel needs the memory. Returns whether that succeeded.
  virtual Task<bool> retain_inode(NodeId node_id) = 0;
  // Returns true as soon as no system call holds the lock of a node's inode.
  virtual Task<bool> wait_for_lock(NodeId node_id) = 0;

  // Resolves the names from the root to a directory on a thread of this process. Returns whether that succeeded.
  virtual Task<bool> resolve_path(std::vector<std::string> names) = 0;
  // Makes the kernel send GETATTR for a node from a thread of this process.
  virtual Task<> refresh_attributes(NodeAddress address) = 0;
  // The same. Returns the mode and the owner that the kernel has afterwards.
  virtual Task<std::optional<Attributes>> refresh_permissions(NodeAddress address) = 0;
  // The same with a REMOVEXATTR, during which the kernel holds the inode's lock. Returns true.
  virtual Task<bool> send_locked_request(NodeAddress address) = 0;
  // Returns the kernel's size of a node.
  virtual Task<std::optional<uint64_t>> read_size(NodeAddress address) = 0;
  // Whether the mount is detached or covered by another one, so that no path leads to its nodes.
  virtual Task<bool> is_mount_point_hidden() = 0;
  virtual bool is_own_thread(uint32_t thread_id) const = 0;
};

}  // namespace hlfs
