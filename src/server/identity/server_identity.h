// Which server of which cluster and history a data directory belongs to, and whether it is a restored copy.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "identity/witness.h"
#include "proto/disks.pb.h"
#include "routing/map_cache.h"
#include "storage/disk.h"

namespace hlfs {

struct IdentityOptions {
  uint64_t cluster_id = 0;
  Address listen_address;
  Address advertised_address;           // Empty if the server listens on a wildcard address.
  std::optional<ServerId> expected_id;  // If set, a data directory of another server is refused.
};

// The only reader and writer of the state files "identity" and "cluster_map", and of the witness.
//
// Invariant: all replicas of the data directory belong to get_history_id(). The stored map belongs to it too, or else
// it has abandoned that history, and finish_history_change() has yet to follow.
class ServerIdentity {
 public:
  // The references must outlive it.
  ServerIdentity(Disk& disk, Witness& witness, IdentityOptions options)
      : disk_(disk), witness_(witness), options_(std::move(options)) {}

  // Reads the state files, and raises an older format version. Fails without a change if the directory belongs to
  // another cluster, server or address than the options describe, or has an unknown format.
  Task<Status> load_files();
  // Fails if the directory has replicas, and neither state file tells their cluster.
  Task<Status> check_replica_owner();

  // Returns nullopt if the directory has no intact identity; the server then learns its id from a peer.
  std::optional<ServerId> get_server_id() const;
  // Both are 0 until a map with them has been stored.
  uint64_t get_creation_id() const { return record_.creation_id(); }
  uint64_t get_history_id() const { return record_.history_id() != 0 ? record_.history_id() : get_creation_id(); }
  // Version 0 if the directory has no intact map.
  const ClusterMapHandle& get_stored_map() const { return stored_map_; }
  // Returns the address of this server, or an empty one if neither the identity nor `map` has it.
  Address get_address(const proto::ClusterMap& map) const;

  // Fails if a directory without an id must not take `id` from `map`.
  Status check_adoption(ServerId id, const proto::ClusterMap& map);
  Task<Status> adopt_server_id(ServerId id);
  // `map` must belong to get_history_id(), or have abandoned it.
  Task<Status> store_map(ClusterMapHandle map);
  // Copies the first ids and the server's address from the stored map into the identity, where they outlive damage
  // to the map's file.
  Task<Status> store_creation_id();

  // Returns the lowest version of the history of `map` by which this server's replicas may run.
  uint64_t get_witnessed_version(const proto::ClusterMap& map) const { return get_minimum_version(minimum_map_, map); }
  // Returns that version while `map`, or the last one that check_adoption() has refused, is older; otherwise 0.
  uint64_t get_awaited_version(const proto::ClusterMap& map) const;
  // Makes the stored map's version the witnessed one.
  Status witness_stored_map();
  Status check_witness_writable();

  // Call it once, with the last sequence that the log had when it was opened. Sets is_restored().
  void compare_with_witness(uint64_t log_sequence);
  // Whether the data directory is known to be older than an earlier one of this server. Survives a restart.
  bool is_restored() const { return is_restored_; }
  // Returns the shards in which a restored directory is current, because its successor has taken no part in them.
  const std::vector<ShardId>& get_current_shards() const { return replaced_log_.current_shards; }
  // Whether the witness keeps describing an earlier log, because this one is restored, or new in some group.
  bool awaits_leader() const { return is_restored_ || is_log_unused_ || !replaced_log_.current_shards.empty(); }
  // Ends that state, except for `unused_shards`, whose replicas have had neither a leader nor an entry. Each replica
  // remembers by itself whether it has caught up.
  void record_leader_contact(std::vector<ShardId> unused_shards);
  // Treats the directory as restored, because a restore without this server has started `history_id`.
  void record_abandonment(uint64_t history_id);
  // Records the stored map and `durable_log_sequence` in the witness, with a delay. Call it periodically.
  Task<> update_witness(uint64_t durable_log_sequence, Timestamp wall_time);

  // The restore that has suspended the replicas, or 0.
  uint64_t get_pending_history_id() const { return record_.pending_history_id(); }
  const proto::RestorePlan& get_restore_plan() const { return record_.restore_plan(); }
  // Returns the histories of cluster `creation_id` in which server `id` has taken part, as far as they are recorded.
  std::vector<uint64_t> list_known_histories(uint64_t creation_id, ServerId id);
  // Keeps the plan of an earlier restore, which may have committed on another server.
  Task<Status> store_pending_history_id(uint64_t history_id);
  Task<Status> store_restore_plan(proto::RestorePlan plan);
  // Records that the replicas belong to the history of the stored map.
  Task<Status> finish_history_change();

 private:
  Status check_record() const;
  Status check_stored_map();
  bool has_run_since_rollback(uint64_t log_sequence);
  Task<Status> update_record(std::function<void(proto::ServerIdentity&)> change);

  Disk& disk_;
  Witness& witness_;
  const IdentityOptions options_;
  proto::ServerIdentity record_;  // format_version is 0 while there is no intact file.
  bool is_creation_id_stored_ = false;
  Semaphore record_mutex_{1};
  ClusterMapHandle stored_map_ = std::make_shared<proto::ClusterMap>();

  // The content of the witness.
  MapIdentity minimum_map_;
  MapIdentity last_map_;
  uint64_t witnessed_history_id_ = 0;
  ReplacedLog replaced_log_;

  bool is_upgraded_from_unwitnessed_format_ = false;  // By this start.
  bool is_restored_ = false;
  bool is_log_unused_ = false;  // No replica of a new log has had a leader, so the earlier log is still current.
  bool needs_sequence_offset_ = false;
  uint64_t adoption_map_version_ = 0;
  bool has_logged_refusal_ = false;
};

}  // namespace hlfs
