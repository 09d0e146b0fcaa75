// Keeps the blob files of one replica in step with its rows.
//
// A file without a row is pending: an upload that a later entry may add. It is deleted once the applied watermark
// passes its id.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "raft/raft_node.h"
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
  Task<Status> store_upload(proto::BlobReference blob, Buffer content);
  // Whether the blob is pending, and therefore durable.
  bool is_pending(const proto::BlobId& id) const { return pending_.contains(BlobKey(id)); }
  // Records that the file of `id` may exist. Deletes it if no entry can add it any more.
  void track_file(const proto::BlobId& id);
  void remove_file(const proto::BlobId& id);
  // Call after each applied command, and with an empty one after a snapshot.
  void handle_applied(const proto::Command& command);

  // Makes `blobs` durable here, from any peer, except those that are deleted, or lost on every replica.
  Task<Status> acquire_blobs(std::vector<RequiredBlob> blobs, bool may_use_reserve = false);
  // See Leadership::read_blob().
  Task<Result<Buffer>> read_blob(proto::BlobReference blob, uint32_t offset, uint32_t length);
  // Replaces the local copy of a blob that has a row, and returns the content. Fails like fetch_blob().
  Task<Result<Buffer>> repair_blob(proto::BlobReference blob);
  Task<> serve_fetch(proto::FetchBlobRequest request, IncomingCall call);

 private:
  // Fails with kNotFound if a committed entry has deleted the blob, with kCorruption if every voter has answered and
  // none has a good copy of a committed blob, and otherwise with kUnreachable.
  Task<Result<Buffer>> fetch_blob(RequiredBlob required);
  Task<Status> acquire_blob(RequiredBlob required, bool may_use_reserve);

  const ReplicaContext& context_;
  const ShardId shard_;
  const RaftNode& node_;
  const StateMachine& state_;
  std::unique_ptr<BlobStore> store_;
  std::set<BlobKey> pending_;
  Semaphore transfer_slots_;
};

}  // namespace hlfs
