// One replica: connects a RaftNode to the shared log, the network, its rows and its blobs.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "raft/raft_node.h"
#include "replication/append_gate.h"
#include "replication/blob_scrubber.h"
#include "replication/copy_verifier.h"
#include "replication/leader_term.h"
#include "replication/reserve_guard.h"
#include "replication/row_scrubber.h"
#include "replication/shared_log.h"
#include "replication/snapshot_download.h"
#include "replication/snapshot_source.h"

namespace hlfs {

// The state of a server's disks at one tick.
struct DiskCondition {
  bool is_full = false;
  bool is_reserve_low = false;
  Duration stall_duration{};
  bool has_stalled_upload = false;                // In any replica.
  uint64_t maximum_unflushed_bytes = UINT64_MAX;  // Of each replica.
};

class Replica {
 public:
  Replica(const ReplicaContext& context, SharedLog& log, ShardId shard, StateMachine state);
  ~Replica();

  // These run no handler of the host.
  void set_placement(const GroupPlacement& placement, StartMode mode);
  bool force_recovery(const std::vector<ServerId>& lost_servers);
  void force_promotion(LogPosition last_written);
  void prepare_stop() { node_.prepare_stop(); }
  // A replica without the space that its service has required avoids the leadership like a slow one.
  void set_slow(bool is_slow) {
    if (leader_term_) required_bytes_ = leader_term_->get_required_bytes();
    if (required_bytes_ > 0 && context_.disks.get_blob_space().available_bytes >= required_bytes_) required_bytes_ = 0;
    node_.set_slow(is_slow || required_bytes_ > 0);
  }
  void set_avoids_leadership(bool avoids_leadership) { node_.set_avoids_leadership(avoids_leadership); }
  void request_log_write() { node_.request_commit_write(); }
  void request_blob_repair(const proto::BlobReference& blob) { scrubber_.request_repair(blob); }

  // Events. They may create or destroy the leader's service.
  void handle_message(proto::RaftMessage message);
  void handle_durable_log();
  void tick(const DiskCondition& disk);

  void serve_store(proto::StoreBlobRequest request, IncomingCall call);
  void serve_import(const proto::StoreBlobRequest& request, IncomingCall call);
  void serve_fetch(proto::FetchBlobRequest request, IncomingCall call);
  void serve_copy_check(proto::CheckCopiesRequest request, IncomingCall call);
  void serve_keep(proto::KeepCopiesRequest request, IncomingCall call);
  void serve_snapshot(const proto::ReadSnapshotRequest& request, IncomingCall call);

  Result<LeaderService*> find_service() const;
  bool is_becoming_leader() const { return !leader_term_ && node_.get_expected_leader() == context_.self; }
  std::optional<Term> attest_term() { return node_.attest_term(context_.runtime.get_time()); }
  proto::ReplicaStatus get_status() const;
  const StateMachine& get_state() const { return state_; }
  BlobStore& get_blob_store() { return blobs_.get_store(); }
  bool can_stop_safely() const { return node_.can_stop_safely(); }
  bool is_exclusion_pending() const { return node_.is_exclusion_pending(); }
  bool has_stalled_upload() const { return blobs_.has_stalled_upload(); }
  bool has_unconfirmed_writes() const { return !unconfirmed_writes_.empty(); }
  // The size of the entries in the log whose rows are not flushed yet.
  uint64_t count_pending_row_bytes() const;
  // Returns what a new Replica with the same rows continues from.
  RaftNode::DurableState export_log() const;
  // Whether a flush or a replacement of the rows is running.
  bool is_writing_rows() const { return store_lock_.get_used_count() > 0; }
  // The host must then pass no further event, and destroy the replica.
  bool has_read_failure() const { return state_.get_store().get_read_failure().get_error().has_value(); }
  RowOverlay read_unapplied_writes() const;
  bool has_diverged() const { return node_.has_diverged(); }
  // Whether the rows, with no known damage, include an entry of the current leader.
  bool has_current_rows() const;
  bool has_damaged_rows() const { return state_.get_store().get_damage().has_value(); }
  // Whether snapshots keep failing for lack of space, while the leader has a majority without this replica.
  bool may_delete_rows_for_space() const;
  // Whether it may, and the leader's rows have shrunk so much that they would fit instead of these.
  bool should_delete_outdated_rows() const { return has_outdated_rows_ && may_delete_rows_for_space(); }
  // These tasks may outlive the replica.
  Task<Status> verify_rows() { return row_scrubber_.verify_rows(); }
  Task<Result<Buffer>> read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length);

 private:
  // What the service of `term` has exported, on this server or on the one that has transferred its leadership to it.
  struct ServiceState {
    Term term = 0;
    std::string bytes;
  };

  void detect_stalls(Duration disk_stall_duration);
  void release_entries(Urgency urgency);
  void schedule_output();
  void flush_output();
  void send_message(const proto::RaftMessage& message);
  void handle_node_change();
  void apply_entries();
  void compact_log();
  // Whether this follower must stop acknowledging entries, so that the leader's flow control bounds its memory.
  bool is_backlogged() const;

  bool is_checkpoint_due(Instant now, const DiskCondition& disk) const;
  Task<> end_term_after_read_failure();
  Task<> write_checkpoint();
  Task<> catch_up_by_snapshot(ServerId source);
  Task<> compare_row_sizes(SnapshotDownload& download);
  Task<Status> install_snapshot(DownloadedSnapshot snapshot);

  const ReplicaContext& context_;
  SharedLog& log_;
  const ShardId shard_;
  StateMachine state_;
  RaftNode node_;
  bool has_lost_log_ = log_.has_lost_log(shard_);  // Until the written entries reach the term of a leader.
  const LogIndex recovered_index_ = node_.get_written_index();
  ReplicaBlobs blobs_;
  AppendGate gate_;
  ReserveGuard reserve_guard_{context_.runtime};
  bool has_outdated_rows_ = false;  // Until the next attempt to load a snapshot.
  Instant next_comparison_time_ = Instant::min();
  BlobSweeper sweeper_;
  BlobScrubber scrubber_;
  CopyVerifier copy_verifier_{context_, state_, blobs_, sweeper_, scrubber_};
  RowScrubber row_scrubber_{context_, shard_, state_};
  SnapshotSource snapshot_source_;

  std::deque<LogSequence> unconfirmed_writes_;
  bool should_release_entries_ = false;
  int64_t low_reserve_tick_count_ = 0;
  uint64_t required_bytes_ = 0;  // See Leadership::require_leader_space().
  bool is_disk_stalled_ = false;
  bool is_store_stalled_ = false;
  Duration store_backlog_duration_{};  // Since an entry was last applied. Counted in ticks.
  Timer output_timer_;
  Timer deferral_timer_;
  Timer apply_timer_;

  // Held during a checkpoint and during the installation of a snapshot. The log is not compacted meanwhile.
  Semaphore store_lock_{1};
  bool is_installing_ = false;
  bool is_replacing_damaged_rows_ = false;  // No entry is applied meanwhile, so that the snapshot is not outdated.
  Instant next_replacement_time_;
  uint64_t unflushed_bytes_ = 0;
  uint64_t flushing_bytes_ = 0;
  bool has_unflushed_configuration_ = false;  // The first one, or one that begins or ends the time of a sole voter.
  Instant last_checkpoint_time_;
  std::optional<Error> checkpoint_error_;
  std::optional<Error> snapshot_error_;
  int snapshot_failure_count_ = 0;

  std::optional<ServiceState> service_state_;
  TaskScope read_failure_task_;
  TaskScope checkpoint_task_;
  TaskScope snapshot_task_;
  TaskScope blob_tasks_;
  TaskScope read_tasks_;
  std::unique_ptr<LeaderTerm> leader_term_;
};

}  // namespace hlfs
