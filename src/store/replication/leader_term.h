// The implementation of Leadership, and the owner of the leader's service.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "replication/blob_uploader.h"
#include "replication/leadership.h"
#include "replication/replica_blobs.h"

namespace hlfs {

class LeaderTerm final : public Leadership {
 public:
  // `release_entries` makes the owner write and send the proposed entries, and `send_messages` makes it send the node's
  // other messages. `background_tasks` outlives the term.
  LeaderTerm(const ReplicaContext& context, ShardId shard, RaftNode& node, const StateMachine& state,
             ReplicaBlobs& blobs, TaskScope& background_tasks, std::function<void(Urgency)> release_entries,
             Callback send_messages);
  ~LeaderTerm() override;

  void start_service() { service_ = context_.handlers.create_service(shard_, *this); }
  LeaderService* get_service() const { return service_.get(); }
  // Whether the replica still leads this term.
  bool is_current() const { return node_.is_leading() && node_.get_term() == term_; }
  // Resumes the coroutines whose entry is applied, or whose round is confirmed.
  void notify_waiters();
  void log_watermark_if_due(Instant now);
  // Call at each tick.
  void update_availability();
  uint64_t get_required_bytes() const { return required_bytes_; }

  ShardId get_shard() const override { return shard_; }
  Term get_term() const override { return term_; }
  const KeyValueReader& get_rows() const override { return state_.get_store(); }
  LogIndex get_applied_index() const override { return state_.get_applied().index; }
  LogIndex get_flushed_index() const override { return state_.get_store().get_durable_index(); }
  void request_flush() override { blobs_.request_flush(); }
  LogIndex get_next_index() const override { return node_.get_log().get_last_index() + 1; }
  LogIndex propose(const proto::Command& command, Urgency urgency) override;
  Task<> wait_until_applied(LogIndex index, Urgency urgency) override;
  bool has_lease() const override { return is_current() && node_.has_lease(context_.runtime.get_time()); }
  Task<> confirm_term() override;
  bool is_rebuilding_on(ServerId member) const override;
  bool are_members_caught_up() const override;
  bool has_quorum_with(std::span<const uint32_t> confirmed_followers) const override {
    return node_.has_quorum_with(confirmed_followers);
  }
  Instant get_contact_time() const override { return node_.get_contact_time(); }
  Instant get_predecessor_contact_time() const override { return node_.get_predecessor_contact_time(); }
  Instant get_availability_start() const override;
  bool is_overloaded() const override;
  bool is_full() const override { return node_.is_majority_full(); }
  bool is_reserve_low() const override;
  std::vector<ServerId> list_full_voters() const override {
    return node_.list_full_voters(context_.runtime.get_time());
  }
  bool is_short_of_space() const override { return blobs_.is_short_of_space() || is_full(); }
  void require_leader_space(uint64_t byte_count) override { required_bytes_ = byte_count; }
  Task<Result<Upload>> upload_blob(Buffer content, bool is_move) override {
    return uploader_.upload_blob(std::move(content), is_move);
  }
  Task<Result<Buffer>> read_blob(proto::BlobReference blob, uint32_t offset, uint32_t length) override;
  std::optional<ServerId> select_reading_follower() override;
  Task<Result<Buffer>> export_blob(proto::BlobReference blob) override { return blobs_.export_blob(blob); }

 private:
  const ReplicaContext& context_;
  const ShardId shard_;
  RaftNode& node_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  const std::function<void(Urgency)> release_entries_;
  const Callback send_messages_;
  const Term term_;

  Instant availability_start_ = context_.runtime.get_time();
  Instant tick_contact_time_ = availability_start_;  // get_contact_time() at the latest tick.

  LogIndex notified_index_;
  std::deque<Notifier> entry_waiters_;  // For the entries after `notified_index_`.
  std::map<uint64_t, Notifier> round_waiters_;

  size_t next_reader_index_ = 0;
  uint64_t required_bytes_ = 0;
  BlobUploader uploader_;
  uint64_t logged_watermark_ = 1;
  Instant next_watermark_time_;

  std::unique_ptr<LeaderService> service_;
};

}  // namespace hlfs
