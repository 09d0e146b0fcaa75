// One attempt to copy the state of a peer.
//
// The first pass reads the peer's current blob rows and fetches the blobs. It can take hours, so it pins nothing on
// the peer. The second pass reads one snapshot of all rows, and fetches the blobs that were added since.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "replication/replica_blobs.h"
#include "replication/reserve_guard.h"

namespace hlfs {

// Its blobs are durable or deferred, and its rows are ready to commit.
struct DownloadedSnapshot {
  std::unique_ptr<KeyValueLoader> loader;
  LogPosition position;
  proto::ReplicaState state;
  Term source_term = 0;
};

class SnapshotDownload {
 public:
  SnapshotDownload(const ReplicaContext& context, ShardId shard, ServerId source, const RaftNode& node,
                   const StateMachine& state, ReplicaBlobs& blobs, const ReserveGuard& reserve_guard)
      : context_(context),
        shard_(shard),
        source_(source),
        node_(node),
        state_(state),
        blobs_(blobs),
        reserve_guard_(reserve_guard) {}

  // Fails with kCanceled if a leader can continue from the local log after all.
  Task<Result<DownloadedSnapshot>> download_snapshot();
  // For a replica whose log is current: reads no local row, and leaves the blobs to the sweep.
  Task<Result<DownloadedSnapshot>> download_replacement_rows();
  // Whether the source's keys and values total less than `limit_bytes`. Reads up to that much, and stores nothing.
  Task<Result<bool>> is_snapshot_smaller(uint64_t limit_bytes);

 private:
  uint64_t generate_session() const { return context_.runtime.generate_random() | 1; }  // 0 reads without a snapshot.
  Task<Result<proto::SnapshotChunk>> read_chunk(uint64_t session, std::string start_key);
  Task<Result<DownloadedSnapshot>> download_rows(BlobKey first_unfetched_id);
  // Returns an id below which every live blob is now durable here.
  Task<Result<BlobKey>> prefetch_blobs();
  Task<Status> acquire_blobs(const proto::SnapshotChunk& chunk, BlobKey first_id);
  void remove_deleted_blobs(const proto::SnapshotChunk& chunk, const std::string& start_key);

  const ReplicaContext& context_;
  const ShardId shard_;
  const ServerId source_;
  const RaftNode& node_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  const ReserveGuard& reserve_guard_;
  Term source_term_ = 0;
  bool is_replacement_ = false;
  bool has_deferred_blobs_ = false;
};

}  // namespace hlfs
