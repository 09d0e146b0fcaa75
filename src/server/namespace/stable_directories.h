// A directory whose leases keep being renewed becomes **stable**. A client renews all such leases with one request to
// its **renewal shard** (renewal_service.h), instead of one to each home. The home logs which renewal shards it has
// allowed that, and recalls the leases there before a change, which ends the stability. A client that changes a
// directory which only it has leased needs no such recall. See journal/stable-directories.md.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <boost/unordered_map.hpp>
#include <vector>

#include "common/hint_cache.h"
#include "shard/lease_table.h"
#include "shard/request.h"

namespace hlfs {

// The part of the directories' home.
class StableDirectories final : public RemoteLeases {
 public:
  explicit StableDirectories(Shard& shard) : shard_(shard) { tasks_.spawn(expire_unused_rows()); }

  // For a read whose reply has just got its lease_ms. Sets its renewal_shard_index, and adds no dependency.
  void record_lease(Request& request, FileId directory_id, const proto::ReadOptions& options, bool is_renewal);

  void release_lease(FileId directory_id, uint64_t client_id, Timestamp release_time) override;
  // Waits for as long as a renewal shard is unavailable.
  Task<> recall_leases(FileId directory_id) override;
  bool has_observers(FileId directory_id) override { return observing_shards_.find(directory_id) != nullptr; }
  Task<> announce_change(FileId directory_id, uint64_t client_id) override;

 private:
  struct Renewals {
    size_t count = 0;
    // Set if this leader has issued all stable leases, and to one client.
    uint64_t sole_client_id = 0;
    Timestamp request_time = 0;  // Of the latest one.
    bool is_released = false;    // That client uses none of them.
  };

  // Adds the client to `row`, if the directory has had enough renewals.
  void count_renewal(FileId directory_id, uint64_t client_id, uint32_t shard_index, proto::StableDirectory row);
  // Ends the stability of directories that no client uses, so that their changes need no renewal shard.
  Task<> expire_unused_rows();
  Task<> expire_row(FileId directory_id);
  void erase_row(FileId directory_id);
  Task<> recall_at_shards(FileId directory_id, uint32_t shard_mask);
  // Returns whether the renewal shard has observers of the directory.
  Task<bool> recall_at_shard(ShardId renewal_shard, FileId directory_id);
  Task<> announce_at_shard(ShardId renewal_shard, FileId directory_id, uint64_t client_id);

  Shard& shard_;
  HintCache<FileId, Renewals> renewals_{1024};  // Since the directory's latest revocation.
  HintCache<FileId, std::vector<ShardId>> observing_shards_{1024};
  boost::unordered_map<FileId, Notifier> running_recalls_;
  // Those whose row has changed or has allowed a stable lease since the latest pass of expire_unused_rows() began.
  boost::unordered_flat_set<FileId> used_ids_;
  TaskScope tasks_;
};

}  // namespace hlfs
