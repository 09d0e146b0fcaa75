#include "replication/leader_term.h"

#include <utility>

#include "common/check.h"
#include "replication/reserve_guard.h"

namespace hlfs {

constexpr std::string_view kFirstServiceKey = "\x20";

LeaderTerm::LeaderTerm(const ReplicaContext& context, ShardId shard, RaftNode& node, const StateMachine& state,
                       ReplicaBlobs& blobs, TaskScope& background_tasks, std::function<void(Urgency)> release_entries,
                       Callback send_messages)
    : context_(context),
      shard_(shard),
      node_(node),
      state_(state),
      blobs_(blobs),
      release_entries_(std::move(release_entries)),
      send_messages_(std::move(send_messages)),
      term_(node.get_term()),
      notified_index_(state.get_applied().index),
      uploader_(context, shard, node, blobs, background_tasks, send_messages_) {}

LeaderTerm::~LeaderTerm() { service_.reset(); }

LogIndex LeaderTerm::propose(const proto::Command& command, Urgency urgency) {
  // The destructors of a service can propose after the term has ended, or while a failed read unwinds them.
  if (!is_current() || state_.get_store().get_read_failure().get_error()) return get_next_index();
  for (const proto::RowWrite& write : command.writes()) {
    HLFS_CHECK(write.key() >= kFirstServiceKey && write.key() < kRowsEnd, "the first byte of a key must be 0x20-0xfe");
  }
  for (const proto::BlobReference& blob : command.added_blobs()) uploader_.record_proposal(blob.id(), get_next_index());
  proto::LogEntry entry;
  command.SerializeToString(entry.mutable_command());
  HLFS_CHECK(entry.command().size() <= kMaximumCommandBytes, "the command has {} bytes", entry.command().size());
  entry.set_adds_blobs(!command.added_blobs().empty());
  release_entries_(urgency);
  return node_.propose(std::move(entry));
}

Task<> LeaderTerm::wait_until_applied(LogIndex index, Urgency urgency) {
  if (index <= notified_index_) co_return;
  if (index > node_.get_released_index()) release_entries_(urgency);
  const size_t offset = index - notified_index_ - 1;
  while (entry_waiters_.size() <= offset) entry_waiters_.emplace_back();
  co_await entry_waiters_[offset].wait();
}

bool LeaderTerm::is_rebuilding_on(ServerId member) const {
  const proto::ReplicaStatus status = node_.get_status(context_.runtime.get_time());
  const auto& excluded_ids = status.excluded_learners();
  // One of five voters is not excluded while it is down.
  const proto::Configuration& configuration = node_.get_log().get_latest_configuration();
  const auto is_down = [&](ServerId server) {
    return contains_id(excluded_ids, server) ||
           (configuration.has_removed_voter() && configuration.removed_voter() == server) ||
           node_.get_unresponsive_duration(server) >= context_.options.raft.exclusion_delay;
  };
  if (std::ranges::none_of(node_.list_peers(), is_down) || is_down(member)) return false;
  if (contains_id(status.voters(), member) && !contains_id(status.incomplete_blob_holders(), member)) return false;
  const auto follower = std::ranges::find(status.followers(), member.value, &proto::FollowerStatus::server);
  return follower == status.followers().end() || (!follower->is_full() && !follower->declines_leadership());
}

bool LeaderTerm::are_members_caught_up() const {
  const Instant now = context_.runtime.get_time();
  return std::ranges::all_of(node_.list_peers(), [&](ServerId peer) { return node_.is_caught_up(peer, now); });
}

Task<> LeaderTerm::confirm_term() {
  if (is_current() && has_quorum_with({})) co_return;
  send_messages_();
  co_await round_waiters_[node_.request_confirmation()].wait();
}

void LeaderTerm::notify_waiters() {
  const LogIndex applied_index = get_applied_index();
  for (; notified_index_ < applied_index && !entry_waiters_.empty(); ++notified_index_) {
    entry_waiters_.front().notify_all();
    entry_waiters_.pop_front();
  }
  notified_index_ = applied_index;
  while (!round_waiters_.empty() && round_waiters_.begin()->first <= node_.get_confirmed_round()) {
    round_waiters_.begin()->second.notify_all();
    round_waiters_.erase(round_waiters_.begin());
  }
}

Task<Result<Buffer>> LeaderTerm::read_blob(proto::BlobReference blob, uint32_t offset, uint32_t length) {
  if (const std::optional<Buffer> content = context_.recent_blobs->find_blob(shard_, blob)) {
    co_return content->get_slice(offset, length);
  }
  co_return co_await blobs_.read_blob(blob, offset, length);
}

std::optional<ServerId> LeaderTerm::select_reading_follower() {
  std::vector<ServerId> followers = node_.list_peers();
  const Instant now = context_.runtime.get_time();
  std::erase_if(followers, [&](ServerId follower) {
    return !node_.is_healthy(follower, now) || node_.is_metadata_member(follower);
  });
  const size_t index = next_reader_index_++ % (followers.size() + 1);
  return index < followers.size() ? std::optional(followers[index]) : std::nullopt;
}

Instant LeaderTerm::get_availability_start() const {
  const Instant now = context_.runtime.get_time();
  const RaftOptions& raft = context_.options.raft;
  return now - tick_contact_time_ > raft.lease_duration + raft.election_jitter ? now : availability_start_;
}

void LeaderTerm::update_availability() {
  availability_start_ = get_availability_start();
  tick_contact_time_ = get_contact_time();
}

bool LeaderTerm::is_overloaded() const {
  return node_.get_log().get_bytes_after(get_applied_index()) > context_.options.maximum_uncommitted_bytes;
}

bool LeaderTerm::is_reserve_low() const {
  if (!is_full()) return false;
  const DiskSpace space = context_.disks.get_primary().get_space();
  if (hlfs::is_reserve_low(space, /*pending_bytes=*/0)) return true;
  // A follower with a low reserve declines the leadership. It also counts two log segments, so on a small disk it does
  // that whenever it is full.
  if (space.get_reserved_bytes() / 4 < 4 * context_.options.log.maximum_segment_bytes) return false;
  const proto::ReplicaStatus status = node_.get_status(context_.runtime.get_time());
  const auto low_count = std::ranges::count_if(status.followers(), [](const proto::FollowerStatus& follower) {
    return follower.is_full() && follower.declines_leadership();
  });
  return 2 * low_count > status.voters_size();
}

void LeaderTerm::log_watermark_if_due(Instant now) {
  const uint64_t watermark = uploader_.get_watermark();
  if (now < next_watermark_time_ || watermark == logged_watermark_) return;
  next_watermark_time_ = now + context_.options.upload_sweep_interval;
  logged_watermark_ = watermark;
  proto::Command command;
  *command.mutable_upload_watermark() = BlobKey(term_, watermark).to_id();
  propose(command, Urgency::kDeferred);
}

}  // namespace hlfs
