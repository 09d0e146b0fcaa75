#pragma once

#include <boost/unordered_map.hpp>
#include <map>
#include <optional>

#include "common/hint_cache.h"
#include "common/ids.h"
#include "proto/shard.pb.h"
#include "replication/leadership.h"
#include "rpc/rpc.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The connection on which each client has last sent a small request to this server, by client id.
using ClientChannels = HintCache<uint64_t, std::weak_ptr<Channel>>;

// The leases on this shard's directories that other shards have renewed.
class RemoteLeases {
 public:
  virtual ~RemoteLeases() = default;

  virtual void release_lease(FileId directory_id, uint64_t client_id, Timestamp release_time) = 0;
  // The caller issues no lease on the directory meanwhile.
  virtual Task<> recall_leases(FileId directory_id) = 0;
  virtual bool has_observers(FileId directory_id) = 0;
  virtual Task<> announce_change(FileId directory_id, uint64_t client_id) = 0;
};

// The leases that let clients cache the name, mode and owner of a directory. This shard has issued them as its home, or
// as a renewal shard.
class LeaseTable {
 public:
  // With `may_have_inherited_leases`, revoke() first waits out the longest lease of an earlier leader. A lease ends
  // `lease_duration` after the leader's last contact with a majority, so that wait overlaps the election timeout.
  LeaseTable(Runtime& runtime, RpcEndpoint& rpc, const Leadership& leadership, RemoteLeases& remote_leases,
             Duration lease_duration, bool may_have_inherited_leases);

  // Returns the duration of the lease, which is 0 while the directory's leases are revoked.
  Duration issue_lease(FileId directory_id, uint64_t client_id, const ChannelHandle& channel, Timestamp request_time);
  // Its two steps, for a reply with several leases. The duration is 0 if the leader has lost contact with a majority.
  Duration compute_lease_duration() const;
  bool add_lease(FileId directory_id, uint64_t client_id, const ChannelHandle& channel, Timestamp request_time);
  bool has_lease(FileId directory_id, uint64_t client_id) const;
  // Keeps a lease that the client has requested since `release_time`. Both times are from the client's HybridClock.
  void release(FileId directory_id, uint64_t client_id, Timestamp release_time);

  // Recalls the directory's leases, or waits until they expire. None is issued until the guard is destroyed.
  Task<ScopeGuard> revoke(FileId directory_id);
  // The same for only the leases of this table.
  Task<ScopeGuard> revoke_locally(FileId directory_id);

  // Returns every lease of this shard that may still be valid, or nullopt if some are unknown or they are too many.
  std::optional<proto::LeaseList> export_leases() const;
  // Replaces the wait for inherited leases with the recall of those in `list`, the export of the preceding term.
  // `channels` must outlive the table.
  void import_leases(const proto::LeaseList& list, ClientChannels& channels);

  // For a client that has read the directory's name, and so expects it to change or is reacting to a change.
  void add_observer(FileId directory_id, uint64_t client_id, const ChannelHandle& channel);
  bool has_local_observers(FileId directory_id) const { return observers_.contains(directory_id); }
  bool has_observers(FileId directory_id) {
    return directory_id != 0 && (has_local_observers(directory_id) || remote_leases_.has_observers(directory_id));
  }
  // Precedes announce_change() at the start of a term, until the observers of the preceding one have found this leader.
  // After an import, only a repeated request can have had observers that hold no lease.
  Task<> wait_for_former_observers(bool is_repeat);
  // After the rename or removal by `client_id`: waits until the other running observers have reacted to it.
  Task<> announce_change(FileId directory_id, uint64_t client_id);

 private:
  struct Lease {
    std::weak_ptr<Channel> channel;
    Instant expiry;
    Timestamp request_time = 0;
  };
  struct Directory {
    std::map<uint64_t, Lease> leases_by_client;
    int revocation_count = 0;
  };

  ScopeGuard begin_revocation(FileId directory_id);
  Task<> recall_lease(FileId directory_id, uint64_t client_id, Lease lease);
  Task<> notify_observer(FileId directory_id, ChannelHandle channel);
  void schedule_expiry();
  void drop_expired_leases();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  const Leadership& leadership_;
  RemoteLeases& remote_leases_;
  Duration lease_duration_;
  Instant inherited_expiry_;
  Instant observer_deadline_;
  ClientChannels* client_channels_ = nullptr;  // For the imported leases, which have no channel.
  boost::unordered_map<FileId, Directory> directories_;
  boost::unordered_map<FileId, std::map<uint64_t, Lease>> observers_;  // By directory and client.
  Timer expiry_timer_;
};

}  // namespace hlfs
