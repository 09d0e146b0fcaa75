// Keeps the blob files of one replica in step with its rows.
//
// A file without a row is pending: an upload that a later entry may add. It is deleted once the applied watermark
// passes its id.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "raft/raft_node.h"
#include "replication/blob_remover.h"
#include "replication/replica_context.h"
#include "replication/state_machine.h"
#include "storage/blob_store.h"

namespace hlfs {

// A blob that a replica must have, because an entry at or before `added_index` adds it.
struct RequiredBlob {
  proto::BlobReference blob;
  LogIndex added_index = 0;
};

class ReplicaBlobs {
 public:
  ReplicaBlobs(const ReplicaContext& context, ShardId shard, const RaftNode& node, const StateMachine& state,
               std::unique_ptr<BlobStore> store);

  BlobStore& get_store() { return *store_; }

  // Stores an upload durably, and tracks it until it is added or abandoned.
  Task<Status> store_upload(proto::BlobReference blob, Buffer content, bool is_move);
  // When store_upload last failed.
  Instant get_upload_failure_time() const { return upload_failure_time_; }
  bool has_durable_upload(const proto::BlobId& id) const;
  // Keeps the content of a stored upload in memory until it is added or abandoned, and serves it if the file is bad.
  void retain_content(const proto::BlobId& id, Buffer content) { pending_[BlobKey(id)].content = std::move(content); }
  // Records that the file of `id` may exist. Deletes it if no entry can add it any more.
  void track_file(const proto::BlobId& id, bool is_durable = false);
  // Deletes the file of a blob that a committed entry deletes, before that entry is applied. For a full disk.
  void reclaim_file(const proto::BlobId& id);
  // Passes the files that applied entries have released to the BlobRemover, as far as the log durably records their
  // commitment. A peer that lags needs either the file or that record. Returns whether other files still wait for it.
  // Call it on every tick.
  bool remove_released_files();
  // Call after each applied command, and with an empty one after a snapshot.
  void handle_applied(const proto::Command& command);

  // Makes `blobs` durable here, from any peer, except those that are deleted, or lost on every replica.
  Task<Status> acquire_blobs(std::vector<RequiredBlob> blobs, bool may_use_reserve = false);
  // See Leadership::read_blob().
  Task<Result<Buffer>> read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length);
  // See Leadership::export_blob().
  Task<Result<Buffer>> export_blob(const proto::BlobReference& blob);
  // Replaces the local copy of a blob that has a row, and returns the content. Fails like fetch_blob().
  Task<Result<Buffer>> repair_blob(proto::BlobReference blob);
  Task<> serve_fetch(proto::FetchBlobRequest request, IncomingCall call);

 private:
  struct PendingFile {
    bool is_durable = false;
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
  // none has a good copy, and otherwise with kUnreachable.
  Task<Result<Buffer>> fetch_blob(RequiredBlob required, bool may_repair);
  Task<Status> acquire_blob(RequiredBlob required, bool may_use_reserve);

  const ReplicaContext& context_;
  const ShardId shard_;
  const RaftNode& node_;
  const StateMachine& state_;
  std::unique_ptr<BlobStore> store_;
  std::map<BlobKey, PendingFile> pending_;
  std::deque<ReleasedFile> released_files_;
  Semaphore transfer_slots_;
  Instant upload_failure_time_ = Instant::min();
  BlobRemover remover_{context_, *store_};
};

}  // namespace hlfs
