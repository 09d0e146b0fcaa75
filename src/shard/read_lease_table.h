#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "proto/shard.pb.h"
#include "rpc/rpc.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The short leases that let clients cache what this shard stores under one file id: an inode with its names and grants,
// or a directory's entries. The LockTable recalls them for every writer. See journal/read-leases.md.
class ReadLeaseTable {
 public:
  // With `may_have_inherited_leases`, writers first wait out the longest lease of an earlier leader.
  ReadLeaseTable(Runtime& runtime, RpcEndpoint& rpc, Duration maximum_duration, bool may_have_inherited_leases);

  // Returns the duration in milliseconds, or 0 if `request` asks for none or the file is contended. No writer may hold
  // or wait for the lock of the leased rows.
  uint32_t grant(FileId file_id, const proto::ShardRequest& request, const ChannelHandle& channel);
  // Drops the leases that `request` gives up.
  void release(const proto::ShardRequest& request);

  // Recalls the file's leases. Returns false if none is left, so that a writer can proceed.
  bool start_recall(FileId file_id);
  // Waits until start_recall may have another result.
  Task<> wait_for_recall(FileId file_id);

 private:
  struct Lease {
    uint64_t client_id = 0;
    uint64_t sequence = 0;  // The highest of the requests that were granted.
    std::weak_ptr<Channel> channel;
    Instant expiry;
    bool is_recalled = false;
  };
  struct File {
    std::vector<Lease> leases;
    Instant contended_until = Instant::min();
  };

  template <class Predicate>
  void drop_lease(FileId file_id, Predicate should_drop);
  Task<> recall_lease(FileId file_id, Lease lease);
  void drop_expired_leases();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  Duration maximum_duration_;
  std::optional<Instant> inherited_expiry_;
  boost::unordered_flat_map<FileId, File> files_;
  Notifier recalled_lease_dropped_;
  Timer expiry_timer_;
  TaskScope recalls_;
};

}  // namespace hlfs
