// The implementation of Leadership, and the owner of the leader's service.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "replication/leadership.h"
#include "replication/replica_blobs.h"

namespace hlfs {

struct UploadProgress;

class LeaderTerm final : public Leadership {
 public:
  // `release_entries` makes the owner write and send the proposed entries. `background_tasks` outlives the term.
  LeaderTerm(const ReplicaContext& context, ShardId shard, RaftNode& node, const StateMachine& state,
             ReplicaBlobs& blobs, TaskScope& background_tasks, std::function<void(Urgency)> release_entries);
  ~LeaderTerm() override;

  void start_service() { service_ = context_.handlers.create_service(shard_, *this); }
  LeaderService* get_service() const { return service_.get(); }
  // Whether the replica still leads this term.
  bool is_current() const { return node_.is_leading() && node_.get_term() == term_; }
  // Resumes the coroutines whose entry is applied, or that wait for the lease.
  void notify_waiters();
  void log_watermark_if_due(Instant now);

  ShardId get_shard() const override { return shard_; }
  Term get_term() const override { return term_; }
  const KeyValueReader& get_rows() const override { return state_.get_store(); }
  LogIndex get_applied_index() const override { return state_.get_applied().index; }
  LogIndex get_next_index() const override { return node_.get_log().get_last_index() + 1; }
  LogIndex propose(const proto::Command& command, Urgency urgency) override;
  Task<> wait_until_applied(LogIndex index, Urgency urgency) override;
  bool has_lease() const override { return is_current() && node_.has_lease(context_.runtime.get_time()); }
  Task<> wait_for_lease() override;
  Instant get_contact_time() const override { return node_.get_contact_time(); }
  Instant get_predecessor_contact_time() const override { return node_.get_predecessor_contact_time(); }
  bool is_overloaded() const override;
  bool is_full() const override { return node_.is_majority_full(); }
  Task<Result<Upload>> upload_blob(Buffer content, bool is_move) override;
  Task<Result<Buffer>> read_blob(proto::BlobReference blob, uint32_t offset, uint32_t length) override {
    return blobs_.read_blob(blob, offset, length);
  }
  Task<Result<Buffer>> export_blob(proto::BlobReference blob) override { return blobs_.export_blob(blob); }

 private:
  using Uploads = std::map<uint64_t, std::shared_ptr<UploadProgress>>;  // By sequence.

  Task<Status> replicate_blob(proto::BlobReference blob, Buffer content, bool is_move);
  // Whether each completed upload is also on a majority of the voters of `configuration`.
  bool are_uploads_durable_in(const proto::Configuration& configuration) const;

  const ReplicaContext& context_;
  const ShardId shard_;
  RaftNode& node_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  TaskScope& background_tasks_;
  const std::function<void(Urgency)> release_entries_;
  const Term term_;

  LogIndex notified_index_;
  std::deque<Notifier> entry_waiters_;  // For the entries after `notified_index_`.
  Notifier lease_waiters_;

  uint64_t next_upload_sequence_ = 1;
  uint64_t logged_watermark_ = 1;
  Instant next_watermark_time_;
  // Shared with the registrations, which may outlive the term.
  std::shared_ptr<Uploads> registered_uploads_ = std::make_shared<Uploads>();

  std::unique_ptr<LeaderService> service_;
};

}  // namespace hlfs
