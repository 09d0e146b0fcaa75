// During a SETATTR with a size, the kernel writes back no page of the file (fuse_set_nowrite), so the mount cannot
// finish a recall that concerns a dirty page. The truncation itself waits for recalls at other mounts, which may be
// truncating too. This class prevents those cycles. See journal/concurrent-truncations.md.
#pragma once

#include <map>
#include <set>

#include "client/client.h"

namespace hlfs {

class TruncationTracker {
 public:
  explicit TruncationTracker(Client& client) : client_(client) {}

  // For the duration of a SETATTR with `size`.
  ScopeGuard register_truncation(FileId file_id, uint64_t size);
  // For the duration of a recall that waits for the kernel's pages.
  ScopeGuard register_recall(FileId file_id);
  // Runs `collection`, which another client's removal of bytes from `offset` on waits for. Cancels it if a truncation
  // through this mount discards those pages anyway. So of two truncations, only the lower one waits for the other.
  Task<> collect_stores(FileId file_id, uint64_t offset, Task<> collection);
  // After a truncation with the result `file`. Returns once no mapping on another mount has older pages. While the
  // truncation blocks a recall at this mount, those pages are dropped in the background instead.
  Task<Status> recall_outdated_pages(Attributes file);
  // Whether that delays a SETATTR, before whose reply the kernel accepts no other size.
  bool delays_truncation(FileId file_id) const { return delayed_ids_.contains(file_id); }

 private:
  bool discards_pages(FileId file_id, uint64_t offset) const;
  Task<> run_recall(Attributes file, Future<Status> result);

  Client& client_;
  std::multimap<FileId, uint64_t> truncation_sizes_;
  std::multiset<FileId> recalled_ids_;
  std::multiset<FileId> delayed_ids_;
  Notifier changed_;  // A truncation has started, or a collection has finished.
  TaskScope recalls_;
};

}  // namespace hlfs
