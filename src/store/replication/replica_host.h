// All replicas of one server, over one write-ahead log. Serves the RPC methods 1-19.
//
// Each replica runs in the partition of its shard, with its service and the handlers that name its shard. In a parallel
// phase, only the const methods for a shard of the caller's partition may be called.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "proto/replica_status.pb.h"
#include "proto/restore.pb.h"
#include "replication/leadership.h"
#include "replication/replication_options.h"
#include "rpc/rpc.h"
#include "runtime/partition_scheduler.h"

namespace hlfs {

class BlobStore;
class DiskSet;

// The members that a group should have, according to the cluster map.
struct GroupPlacement {
  // The first member is the preferred leader. Not empty.
  std::vector<ServerId> members;
  // The last of `members`, which store blobs only as substitutes.
  std::vector<ServerId> metadata_members;
  // Grows with every change of these lists (the map's version will do). A group never returns to an older placement.
  uint64_t version = 0;
  // The newest version that the group is known to have reached. Record it before any former member deletes its replica.
  uint64_t settled_version = 0;
  // Whether a sole voter may add the other members. From then on, no start of this server may pass an older placement,
  // whichever disk it has.
  bool sole_voter_may_grow = true;
  // The leader adds and removes no member, so a replica outside its configuration keeps its rows, log and blobs.
  bool is_frozen = false;
  // A history that a restore has abandoned may have had a group with this id, whose terms a bootstrap must exceed.
  bool may_repeat_shard_id = false;
  // The present and leaving members that the map records as failed. It changes without `version`.
  std::vector<ServerId> failed_members;
  // Of the present and leaving members. They decide which voter a new one replaces.
  std::map<ServerId, std::string> failure_domains;

  bool is_blob_holder(ServerId server) const {
    return contains_id(members, server) && !contains_id(metadata_members, server);
  }
};

// Values by key; nullopt deletes the row.
using RowOverlay = std::map<std::string, std::optional<std::string>>;

enum class StartMode : uint8_t {
  // The group exists, or another member creates it. A replica without a log waits for a leader.
  kRecover,
  // Creates the group if every member reports an empty log, and otherwise acts like kRecover. It may be repeated after
  // a crash, and passed on one member or on all, but always with the same members and only until the map records that
  // the group exists. Record that before the first change of the placement.
  kBootstrap,
};

// Handlers run from the event loop, never within a call of a ReplicaHost method, except `resolve_address`.
struct ReplicaHostHandlers {
  // Called on a new leader once every entry of earlier terms is applied. The service is destroyed when the term ends.
  std::function<std::unique_ptr<LeaderService>(ShardId, Leadership&)> create_service;
  // Called for every message; nullopt drops the message.
  std::function<std::optional<Address>(ServerId)> resolve_address;
  // A log write or an fsync has failed. The host has stopped; the server must exit.
  std::function<void(Error)> on_fatal_error;
  // Optional. The rows of a local replica, leader or not, have changed.
  std::function<void(ShardId)> on_rows_changed;
};

class ReplicaHost {
 public:
  // Reads the log and starts the recovery of every replica on `disks`. A corrupt log or store is quarantined and
  // rebuilt from the peers. The references must outlive the host, and must deliver no request or event after its
  // destruction.
  static Task<Result<std::unique_ptr<ReplicaHost>>> open(PartitionScheduler& partitions, RpcEndpoint& rpc,
                                                         const DiskSet& disks, ServerId server_id,
                                                         ReplicationOptions options, ReplicaHostHandlers handlers);
  virtual ~ReplicaHost() = default;

  // Creates the local replica if it does not exist, and calls set_placement(). Call it for every group whose placement
  // lists this server, after every start and every change of the map: a server without a replica answers no probe.
  // Creation and removal proceed in the background, and are retried after a disk error, which get_status() shows.
  virtual Status start_replica(ShardId shard, const GroupPlacement& placement, StartMode mode) = 0;
  // Tells an existing replica, also one that `placement` no longer lists, where its group should be. The leader adds
  // each missing member as a learner, promotes it once it has caught up, removes the other members, and transfers
  // leadership to the preferred leader. A recovering replica also probes these members. Cheap if nothing changed.
  virtual void set_placement(ShardId shard, const GroupPlacement& placement) = 0;
  // Deletes the local replica: its rows at once, and each blob once the blob holders of the last set_placement() have
  // verified their copies. It is listed until then. Call it only once the group has committed a configuration
  // without this server, which the leader's status shows; the removed replica itself may never learn of it.
  virtual Status remove_replica(ShardId shard) = 0;
  // Like remove_replica(), without the verification. For a group of an abandoned history, whose id is used again.
  virtual Status discard_replica(ShardId shard) = 0;
  // Operator override: lets the local replica continue without `lost_servers`, and returns whether it was waiting for
  // them. Acknowledged writes are lost if this server's disk is old and only those servers have them.
  virtual bool force_recovery(ShardId shard, const std::vector<ServerId>& lost_servers) = 0;
  // Operator override: see RaftNode::force_promotion().
  virtual void force_promotion(ShardId shard, const proto::LogPosition& last_written) = 0;
  // Prepares the server's exit. Returns once other servers lead all of its groups and have excluded it, or after two
  // lease durations.
  virtual Task<> prepare_stop() = 0;
  // While this is set, the server leads only the groups that have no other suitable leader.
  virtual void set_slow(bool is_slow) = 0;
  // The same, but its leaders still send it every upload and their reads.
  virtual void set_avoids_leadership(bool avoids_leadership) = 0;
  virtual SyncStatistics get_sync_statistics() const = 0;
  // Of the write-ahead log. The initial one, of open(), is at least every earlier durable one of the same disk.
  virtual uint64_t get_initial_log_sequence() const = 0;
  virtual uint64_t get_durable_log_sequence() const = 0;
  // Whether open() has found kLogResetPath. The caller deletes that file.
  virtual bool was_log_reset() const = 0;

  // Stops all replicas, also those that are started later, until resume_replicas(). Their logs are then durable.
  virtual Task<> suspend_replicas() = 0;
  // The replicas start as after open(), without a placement. Has no effect unless they are suspended.
  virtual void resume_replicas() = 0;
  virtual bool is_suspended() const = 0;
  // The next four methods require suspended replicas.
  virtual std::vector<proto::LogSummary> summarize_logs() const = 0;
  virtual Task<Result<proto::BlobQueryReply>> query_blobs(const proto::BlobQuery& query) const = 0;
  // An empty plan makes every replica count as having lost its log, until it has caught up with a leader.
  virtual Task<Status> apply_restore_plan(proto::RestorePlan plan) = 0;
  // Quarantines all rows and voids their logs. The blobs stay.
  virtual Task<> discard_rows() = 0;

  // Returns the service, or kNotLeader with the leader's server as redirect.target, if that is another known server.
  // The pointer is valid until the return to the event loop.
  virtual Result<LeaderService*> find_service(ShardId shard) = 0;
  // Whether the local replica will probably create its service within a few round trips.
  virtual bool is_becoming_leader(ShardId shard) const = 0;
  // Returns the term of the local replica if it is a confirmed voter that follows a leader. Its vote has then
  // elected no later leader, and its next vote reports this call as a contact with that leader.
  virtual std::optional<Term> attest_term(ShardId shard) = 0;

  virtual std::vector<ShardId> list_replicas() const = 0;
  // Whether any replica leads or follows a leader.
  virtual bool knows_leader() const = 0;
  virtual std::optional<proto::ReplicaStatus> get_status(ShardId shard) const = 0;
  // See ReplicaRecord.has_lost_entries.
  virtual bool has_lost_entries(ShardId shard) const = 0;
  // Returns the applied rows of the local replica, which may be outdated, or nullptr. The pointer, and any snapshot of
  // it, is valid until the return to the event loop.
  virtual const KeyValueReader* find_rows(ShardId shard) const = 0;
  // Returns the changes of find_rows() by the rest of the local log, committed or not.
  virtual RowOverlay read_unapplied_writes(ShardId shard) const = 0;
  // Returns a snapshot of the applied rows, or nullptr. It delays the replica's removal and must not outlive the host.
  virtual std::shared_ptr<const KeyValueReader> pin_rows(ShardId shard) const = 0;
  // Verifies the checksums of all rows of the local replica. After kCorruption, they are rebuilt from another leader.
  virtual Task<Status> verify_rows(ShardId shard) = 0;
  // A read of such rows can end the process.
  virtual bool has_damaged_rows(ShardId shard) const = 0;
  // Repairs a damaged local copy in the background. The status counts it while its repair fails.
  virtual void request_blob_repair(ShardId shard, const proto::BlobReference& blob) = 0;
  // Returns the blob files of the local replica, or nullptr. The pointer is valid until the return to the event loop.
  virtual BlobStore* find_blobs(ShardId shard) = 0;
  // Reads verified bytes on any replica, and repairs the local copy from a peer if necessary. Fails with kNotFound if
  // the local replica has neither the blob nor its row; the caller then asks the leader.
  virtual Task<Result<Buffer>> read_blob(ShardId shard, proto::BlobReference blob, uint32_t offset,
                                         uint32_t length) = 0;
};

}  // namespace hlfs
