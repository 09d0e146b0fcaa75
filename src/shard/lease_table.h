#pragma once

#include <boost/unordered_map.hpp>
#include <map>

#include "common/ids.h"
#include "replication/leadership.h"
#include "rpc/rpc.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The leases that let clients cache the name, mode and owner of the directories whose home is this shard.
class LeaseTable {
 public:
  // With `may_have_inherited_leases`, revoke() first waits out the longest lease of an earlier leader. A lease ends
  // `lease_duration` after the leader's last contact with a majority, so that wait overlaps the election timeout.
  LeaseTable(Runtime& runtime, RpcEndpoint& rpc, const Leadership& leadership, Duration lease_duration,
             bool may_have_inherited_leases);

  // Returns the duration of the lease, which is 0 while the directory's leases are revoked.
  Duration grant(FileId directory_id, uint64_t client_id, const ChannelHandle& channel);
  void release(FileId directory_id, uint64_t client_id);

  // Recalls the directory's leases, or waits until they expire. None is granted until the guard is destroyed.
  Task<ScopeGuard> revoke(FileId directory_id);

  // For a client that has read the directory's name without a lease, and so expects it to change.
  void add_observer(FileId directory_id, uint64_t client_id, const ChannelHandle& channel);
  bool has_observers(FileId directory_id) const { return !observers_.empty() && observers_.contains(directory_id); }
  // After the rename or removal by `client_id`: waits briefly until the other observers have reacted to it.
  Task<> announce_change(FileId directory_id, uint64_t client_id);

 private:
  struct Lease {
    std::weak_ptr<Channel> channel;
    Instant expiry;
  };
  struct Directory {
    std::map<uint64_t, Lease> leases_by_client;
    int revocation_count = 0;
  };

  Task<> recall_lease(FileId directory_id, uint64_t client_id, Lease lease);
  Task<> notify_observer(FileId directory_id, ChannelHandle channel);
  void schedule_expiry();
  void drop_expired_leases();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  const Leadership& leadership_;
  Duration lease_duration_;
  Instant inherited_expiry_;
  boost::unordered_map<FileId, Directory> directories_;
  boost::unordered_map<FileId, std::map<uint64_t, Lease>> observers_;  // By directory and client.
  Timer expiry_timer_;
};

}  // namespace hlfs
