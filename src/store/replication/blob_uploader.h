// Stores a leader's new blobs on its replicas, for one term.
//
// An upload succeeds at a majority, and its other transfers continue as late transfers. A follower cannot write an
// entry before it has the entry's blobs, so two rules keep the log from waiting for data:
// - The majority consists of replicas without a late transfer, which can therefore write every proposed entry at once.
// - A follower is sent no entry whose blob is still on its way there, so it never fetches that blob a second time.
//
// Copies that share the leader's link all finish late. So a large blob goes to one follower first, if that completes
// the majority, and the other transfers are deferred while any such first transfer runs.
//
// With metadata members, an upload needs three copies, so that any two voters can fail. A metadata member substitutes
// for each blob holder that is down, slow or full.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "replication/leadership.h"
#include "replication/replica_blobs.h"

namespace hlfs {

struct TransferState;
struct UploadProgress;

class BlobUploader {
 public:
  // `send_messages` makes the owner send the node's messages. `background_tasks` outlives the term.
  BlobUploader(const ReplicaContext& context, ShardId shard, RaftNode& node, ReplicaBlobs& blobs,
               TaskScope& background_tasks, Callback send_messages);
  BlobUploader(const BlobUploader&) = delete;
  BlobUploader& operator=(const BlobUploader&) = delete;
  ~BlobUploader();

  // See Leadership::upload_blob().
  Task<Result<Upload>> upload_blob(Buffer content, bool is_move);
  // Call before the entry at `index`, which adds the registered upload `id`, is proposed.
  void record_proposal(const proto::BlobId& id, LogIndex index);
  // Returns a sequence below which no upload is or will be registered.
  uint64_t get_watermark() const;

 private:
  using Uploads = std::map<uint64_t, std::shared_ptr<UploadProgress>>;  // By sequence.

  // The late transfers to one follower.
  struct Backlog {
    size_t transfer_count = 0;
    size_t byte_count = 0;
    std::multiset<LogIndex> entry_indexes;  // Of those whose entry is proposed.
  };

  bool has_substitutes() const { return !node_.get_log().get_latest_configuration().metadata_members().empty(); }
  // Returns the follower that gets the first transfer, or nullopt if all should start at once.
  std::optional<ServerId> select_first_follower();
  void start_transfers(const proto::BlobReference& blob, bool is_move);
  // Whether `voter` has the blob, or will probably have it soon.
  bool is_copy_expected(const UploadProgress& progress, ServerId voter) const;
  // Starts transfers to further voters until three copies are expected. Returns their number, up to three.
  int64_t start_substitute_transfers(const proto::BlobReference& blob, bool is_move);
  Task<Status> replicate_blob(proto::BlobReference blob, Buffer content, bool is_move);
  // Whether the upload may succeed although some of its transfers are unfinished.
  bool may_finish_early(const UploadProgress& progress);
  // Returns how much longer the transfer to `follower` is awaited; at most 0 if it has finished or stalled.
  Duration get_straggler_timeout(const UploadProgress& progress, ServerId follower) const;
  Task<> wait_for_stragglers(UploadProgress& progress, bool is_move);
  Task<> track_late_transfer(std::shared_ptr<UploadProgress> progress, ServerId follower);
  // Whether each completed upload also has its required copies on the voters of `configuration`.
  bool are_uploads_durable_in(const proto::Configuration& configuration) const;

  const ReplicaContext& context_;
  const ShardId shard_;
  RaftNode& node_;
  ReplicaBlobs& blobs_;
  TaskScope& background_tasks_;
  const Callback send_messages_;
  const Term term_;

  uint64_t next_sequence_ = 1;
  // Shared with the registrations, which may outlive the term.
  std::shared_ptr<Uploads> registered_uploads_ = std::make_shared<Uploads>();
  std::shared_ptr<TransferState> transfers_;
  std::map<ServerId, Backlog> backlogs_;
  TaskScope late_transfer_tasks_;
};

}  // namespace hlfs
