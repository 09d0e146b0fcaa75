#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "client/client.h"
#include "client/orphan_feed.h"
#include "fuse/kernel_cache.h"
#include "fuse/node_table.h"

namespace hlfs {

// Keeps a file without names for as long as the kernel holds its inode. The kernel reports neither O_PATH descriptors
// nor bind mounts, but it forgets an unreferenced inode with its last entry. See journal/held-inodes.md.
class OrphanKeeper {
 public:
  OrphanKeeper(Client& client, NodeTable& nodes, KernelCache& kernel_cache);

  bool is_dropping(NodeId parent_id, const std::string& name) const {
    return dropped_entry_ && dropped_entry_->first == parent_id && dropped_entry_->second == name;
  }
  // Before the reply to a lookup for which is_dropping() holds: the notification must not reach the name's next entry.
  // It may be waiting for a directory lock of the caller. Then this fails with ESTALE, and the kernel repeats the call.
  // If the kernel would not, or has done so already, this succeeds, and the next entry is dropped too.
  Task<Status> wait_until_dropped(uint32_t thread_id, bool is_repeatable);

 private:
  Task<> poll_orphans();
  Task<> drop_entries();
  Task<> renew_until_forgotten(FileId file_id);
  const KernelEntry* find_entry(FileId file_id);

  Runtime& runtime_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  OrphanFeed feed_;
  std::set<FileId> orphan_ids_;
  std::deque<FileId> drop_queue_;
  std::optional<std::pair<NodeId, std::string>> dropped_entry_;
  std::map<uint32_t, int> timeout_counts_;  // By thread id, since drop_queue_ was empty.
  Notifier entry_dropped_;
  TaskScope dropping_;
  TaskScope tasks_;
};

}  // namespace hlfs
