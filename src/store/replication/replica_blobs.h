// Keeps the blob files of one replica in step with its rows.
//
// A file without a row is pending: an upload that a later entry may add. It is deleted once the applied watermark
// passes its id.
//
// A blob holder has a file for each row. A metadata member has only those that it has stored as a substitute or as a
// former blob holder, until the blob holders have them.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "raft/raft_node.h"
#include "replication/blob_remover.h"
#include "replication/replica_context.h"
#include "replication/space_trend.h"
#include "replication/state_machine.h"
#include "storage/blob_store.h"

namespace hlfs {

// A blob that a replica must have, because an entry at or before `added_index` adds it.
struct RequiredBlob {
  proto::BlobReference blob;
  LogIndex added_index = 0;
  bool is_rebuild = false;  // No commit and no client waits for it.
  // The sweep may fetch it later, if a peer cannot read the only copy, or only a failed member may have one.
  bool may_defer = false;
  bool has_corrupt_copy = false;  // On this server.
};

class ReplicaBlobs {
 public:
  ReplicaBlobs(const ReplicaContext& context, ShardId shard, const RaftNode& node, const StateMachine& state);

  ShardId get_shard() const { return shard_; }
  BlobStore& get_store() { return store_; }
  // According to the applied configuration.
  bool is_holder() const { return !contains_id(state_.get_state().configuration().metadata_members(), context_.self); }
  // Whether the applied or a later configuration lets entries pass without their blobs.
  bool may_skip_blobs() const {
    return node_.get_log().lists_metadata_member_from(state_.get_applied().index, context_.self);
  }
  // Whether the applied configuration has given this replica its role without the earlier blobs.
  bool is_new_holder() const {
    return contains_id(state_.get_state().configuration().new_blob_holders(), context_.self);
  }
  // It is frozen until the first set_placement().
  const GroupPlacement& get_placement() const { return placement_; }
  void set_placement(const GroupPlacement& placement) {
    if (placement.version >= placement_.version) placement_ = placement;
  }

  // Stores an upload durably, and tracks it until it is added or abandoned.
  Task<Status> store_upload(proto::BlobReference blob, Buffer content, bool is_move);
  // Whether a client's upload has waited for the disk for `upload_straggler_timeout`.
  bool has_stalled_upload() const;
  // Makes the replica decline the leadership for a time. store_upload() calls it on a follower.
  void record_upload_failure() { upload_failure_time_ = context_.runtime.get_time(); }
  Instant get_upload_failure_time() const { return upload_failure_time_; }
  // When store_upload last received a blob of a move.
  Instant get_move_upload_time() const { return move_upload_time_; }
  // Whether the pending blob is known to be durable on a disk that is still available.
  bool has_durable_upload(const proto::BlobId& id) const;
  // Keeps the content of a stored upload in memory until it is added or abandoned, and serves it if the file is bad.
  void retain_content(const proto::BlobId& id, Buffer content) { pending_[BlobKey(id)].content = std::move(content); }
  // Records that the file of `id` may exist. Deletes it if no entry can add it any more.
  // `durable_generation` is the generation of the disks before the operation that has made or found it durable.
  void track_file(const proto::BlobId& id, std::optional<uint64_t> durable_generation = {});
  // Makes take_unconfirmed_partitions() return the partition of a tracked file once that has a row.
  void record_misplaced_file(const proto::BlobId& id);
  // Deletes the file of a blob that a committed entry deletes, before that entry is applied. For a full disk.
  void reclaim_file(const proto::BlobId& id);
  // Passes all released files to the BlobRemover, for a log that needs their space to record their commitment.
  void reclaim_released_files();
  // Passes the files that applied entries have released to the BlobRemover, as far as the log durably records their
  // commitment. A peer that lags needs either the file or that record. Returns whether other files still wait for it.
  // A file also waits for the flush of its release: after the loss of the log, the flushed rows reference it again.
  // It does not if `flush_error` is a lack of space, which only its removal may end. Call this on every tick.
  bool remove_released_files(const std::optional<Error>& flush_error);
  bool is_short_of_space() const { return space_trend_.is_short_of_space(); }
  // See Leadership::request_flush().
  void request_flush() { requested_flush_index_ = state_.get_applied().index; }
  // Whether a flush would free space that this or another server needs.
  bool needs_early_flush() const;
  // Call after each applied command, and with an empty one after a snapshot.
  void handle_applied(const proto::Command& command);
  // Returns, once, the partitions of the blobs that were added without being known to be durable here. On a
  // metadata member, they are those that may have a file.
  BlobPartitionSet take_unconfirmed_partitions() { return std::exchange(unconfirmed_partitions_, {}); }
  // Returns true once after each promotion. Any file may then be that of an interrupted upload.
  bool take_promotion() { return std::exchange(was_promoted_, false); }

  // Makes `blobs` durable here, from any peer, except those that are deleted, or lost on every replica. Unless they
  // belong to a rebuild, it tracks their files until they are added or abandoned.
  Task<Status> acquire_blobs(std::vector<RequiredBlob> blobs, ReserveUse reserve_use = ReserveUse::kNone);
  // Whether a full replica may continue without the blobs of committed entries. A learner that replaces a member may
  // not, so that the planner selects another server.
  bool may_defer_blobs(const proto::Configuration& configuration) const;
  // Records that the blobs of the entries up to `index` are left to the sweep. It trusts the names of
  // files, so this first removes those of `blobs` that interrupted uploads have left.
  Task<> defer_blobs(LogIndex index, std::vector<RequiredBlob> blobs);
  // Uncommitted entries may have been truncated since defer_blobs().
  LogIndex get_deferred_index() const { return std::min(deferred_index_, node_.get_log().get_last_index()); }
  // Makes a blob durable here unless it has lost its row. Fails with kCorruption if it is lost on every replica.
  Task<Status> restore_blob(proto::BlobReference blob);
  // Calls `transfer` with each index of `blobs`, for as many at once as the server's budget of bytes allows. Starts no
  // further one after a failure, which it returns.
  Task<Status> run_transfers(std::span<const proto::BlobReference> blobs, std::function<Task<Status>(size_t)> transfer);
  // See Leadership::read_blob().
  Task<Result<Buffer>> read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length);
  // See Leadership::export_blob().
  Task<Result<Buffer>> export_blob(const proto::BlobReference& blob);
  // Replaces the local copy of a blob that has a row. Fails like fetch_blob() and BlobStore::put_blob().
  Task<Status> repair_blob(proto::BlobReference blob);
  // With `has_all_blobs`, a missing file counts as a corrupt copy.
  Task<> serve_fetch(proto::FetchBlobRequest request, bool has_all_blobs, IncomingCall call);

 private:
  struct PendingFile {
    std::optional<uint64_t> durable_generation;
    bool is_misplaced = false;
    std::optional<Buffer> content;
  };
  struct ReleasedFile {
    LogIndex applied_index = 0;
    BlobKey id;
  };

  void release_file(BlobKey id) { released_files_.push_back({state_.get_applied().index, id}); }
  // Returns the result of `local_read`, or if that fails, the same range of another replica's copy.
  Task<Result<Buffer>> read_or_repair(Task<Result<Buffer>> local_read, proto::BlobReference blob, uint32_t offset,
                                      uint32_t length);
  // Fails with kNotFound if a committed entry has deleted the blob, with kCorruption if every peer has answered and
  // none has a good copy, with kBusy if only a failed member, or with `may_repair` a peer's read error, prevents that
  // conclusion, and otherwise with kUnreachable. Failed members are not awaited if a copy is corrupt.
  Task<Result<Buffer>> fetch_blob(RequiredBlob required, bool may_repair);
  // Like repair_blob(), but returns the content even if it cannot be stored.
  Task<Result<Buffer>> fetch_and_repair(proto::BlobReference blob, bool has_corrupt_copy);
  Task<Status> replace_file(proto::BlobReference blob, Buffer content);
  std::vector<ServerId> rank_peers(bool is_rebuild);
  // Fails like fetch_blob() and BlobStore::put_blob().
  Task<Status> acquire_blob(RequiredBlob required, ReserveUse reserve_use);

  const ReplicaContext& context_;
  const ShardId shard_;
  const RaftNode& node_;
  const StateMachine& state_;
  BlobStore store_;
  GroupPlacement placement_{.is_frozen = true};
  std::map<BlobKey, PendingFile> pending_;
  std::deque<ReleasedFile> released_files_;
  SpaceTrend space_trend_{context_.options.flush_interval};
  LogIndex requested_flush_index_ = 0;
  BlobPartitionSet unconfirmed_partitions_;
  std::map<ServerId, Instant> fetch_failure_times_;
  LogIndex deferred_index_ = 0;
  bool was_holder_ = is_holder();  // At the last handle_applied().
  bool was_promoted_ = false;
  int64_t fetch_count_ = 0;
  Instant upload_failure_time_ = Instant::min();
  Instant move_upload_time_ = Instant::min();
  std::multiset<Instant> upload_start_times_;  // Of the running calls of store_upload().
  BlobRemover remover_{context_, store_};
};

}  // namespace hlfs
