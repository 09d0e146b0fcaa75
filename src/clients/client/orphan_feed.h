#pragma once

#include <optional>
#include <span>
#include <vector>

#include "routing/router.h"

namespace hlfs {

// The files of the whole cluster that lose their last name, from one shard's OrphanRelay.
class OrphanFeed {
 public:
  explicit OrphanFeed(Router& router) : router_(router) {}

  // Returns the files that are new since the last call, or nothing after a failure. A file can be returned repeatedly.
  Task<std::vector<FileId>> fetch_orphans();
  // Calls at this interval report a file, and renewals keep it, before ShardOptions::handle_timeout has elapsed.
  Duration get_poll_interval() const { return poll_interval_; }
  // Postpones the reclamation of a file of any type. Fails with kFileDeleted if it is too late.
  Task<Status> renew_orphan(FileId file_id);
  // The same with few requests for each home. Returns the files for which it is too late.
  Task<std::vector<FileId>> renew_orphans(const std::vector<FileId>& file_ids);

 private:
  ShardId select_relay();
  Task<> renew_at_shard(ShardId shard, std::span<const FileId> file_ids, std::vector<FileId>& deleted_ids);
  Task<> renew_skipped_orphan(FileId file_id, ScopeGuard slot, std::vector<FileId>& deleted_ids);

  Router& router_;
  std::optional<ShardId> relay_;
  proto::PollOrphans position_;
  Duration poll_interval_ = 500ms;
};

}  // namespace hlfs
