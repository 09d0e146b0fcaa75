#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "client/client.h"
#include "client/orphan_feed.h"
#include "fuse/nodes/node_table.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

// Keeps a file without names for as long as the kernel holds its inode. The kernel reports neither O_PATH descriptors
// nor bind mounts, but it forgets an unreferenced inode with its last entry. See journal/held-inodes.md.
class OrphanKeeper {
 public:
  OrphanKeeper(Client& client, NodeTable& nodes, KernelCache& kernel_cache);

  bool is_dropping(NodeId parent_id, const std::string& name) const {
    return drop_ && drop_->parent_id == parent_id && drop_->name == name;
  }
  // Returns the reply to a lookup by a thread of the mount for which is_dropping() holds.
  Failure answer_own_lookup();
  // Before the reply to any other such lookup. A pending notification would also drop the name's next entry.
  Task<> wait_for_notification();

 private:
  struct Drop {
    NodeId parent_id = 0;
    std::string name;
    NodeId node_id = 0;
    bool uses_notification = false;
  };

  Task<> poll_orphans();
  Task<> drop_entries();
  Task<> drop_entry(Drop drop);
  Task<> renew_until_forgotten(std::vector<FileId> file_ids);
  const KernelEntry* find_entry(FileId file_id);

  Runtime& runtime_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  OrphanFeed feed_;
  std::set<FileId> orphan_ids_;
  std::deque<FileId> drop_queue_;
  std::optional<Drop> drop_;
  Notifier entry_dropped_;
  TaskScope dropping_;
  TaskScope tasks_;
};

}  // namespace hlfs
