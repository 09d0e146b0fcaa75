#include "replication/leader_term.h"

#include <map>
#include <optional>
#include <utility>

#include "common/check.h"
#include "common/checksum.h"
#include "common/event_counter.h"

namespace hlfs {

// The outcome of one upload on each replica that it was sent to; absent while the replica is storing it.
struct UploadProgress {
  std::map<ServerId, std::optional<Status>> outcomes;
  Notifier changed;
  Buffer content;
  bool has_reached_quorum = false;

  bool is_stored(ServerId server) const {
    return outcomes.contains(server) && outcomes.at(server).value_or(make_error(ErrorCode::kTimeout)).has_value();
  }
  bool may_be_stored(ServerId server) const {
    return outcomes.contains(server) && outcomes.at(server).value_or(Status{}).has_value();
  }
  bool is_finished() const {
    return std::ranges::all_of(outcomes, [](const auto& outcome) { return outcome.second.has_value(); });
  }
  Failure describe_failure() const {
    for (const auto& [server, outcome] : outcomes) {
      if (outcome && has_error(*outcome, ErrorCode::kNoSpace)) {
        return make_error(ErrorCode::kNoSpace, "the disk of server {} is full", server);
      }
    }
    return make_error(ErrorCode::kUnreachable, "a majority of the replicas could not store the blob");
  }
};

namespace {

static_assert(kMaximumBlobBytes == BlobStore::kMaximumBytes);

constexpr std::string_view kFirstServiceKey = "\x20";

// Up to this size, a checksum costs less than the handoff to another thread.
constexpr size_t kMaximumInlineChecksumBytes = 64 << 10;

Task<Status> send_blob(const ReplicaContext& context, ShardId shard, ServerId receiver, proto::BlobReference blob,
                       Buffer content, bool is_move) {
  proto::StoreBlobRequest request;
  request.set_is_move(is_move);
  request.set_shard(shard);
  *request.mutable_blob() = std::move(blob);
  HLFS_CO_TRY(co_await context.call_peer(receiver, kStoreBlobMethod, request, std::move(content)));
  co_return Status{};
}

Task<> record_outcome(std::shared_ptr<UploadProgress> progress, ServerId server, Task<Status> task) {
  co_await store_result(std::move(task), progress->outcomes[server], &progress->changed);
}

}  // namespace

LeaderTerm::LeaderTerm(const ReplicaContext& context, ShardId shard, RaftNode& node, const StateMachine& state,
                       ReplicaBlobs& blobs, TaskScope& background_tasks, std::function<void(Urgency)> release_entries)
    : context_(context),
      shard_(shard),
      node_(node),
      state_(state),
      blobs_(blobs),
      background_tasks_(background_tasks),
      release_entries_(std::move(release_entries)),
      term_(node.get_term()),
      notified_index_(state.get_applied().index) {
  node_.set_removal_guard(
      [this](const proto::Configuration& configuration) { return are_uploads_durable_in(configuration); });
}

LeaderTerm::~LeaderTerm() {
  service_.reset();
  node_.set_removal_guard({});
}

bool LeaderTerm::are_uploads_durable_in(const proto::Configuration& configuration) const {
  return std::ranges::all_of(*registered_uploads_, [&](const auto& upload) {
    const auto is_stored = [&](uint32_t voter) { return upload.second->is_stored(ServerId{voter}); };
    return !upload.second->has_reached_quorum ||
           2 * std::ranges::count_if(configuration.voters(), is_stored) > configuration.voters_size();
  });
}

LogIndex LeaderTerm::propose(const proto::Command& command, Urgency urgency) {
  // The destructors of a service can propose after the term has ended.
  if (!is_current()) return get_next_index();
  for (const proto::RowWrite& write : command.writes()) {
    HLFS_CHECK(write.key() >= kFirstServiceKey && write.key() < kRowsEnd, "the first byte of a key must be 0x20-0xfe");
  }
  for (const proto::BlobReference& blob : command.added_blobs()) {
    HLFS_CHECK(blob.id().term() == term_ && registered_uploads_->contains(blob.id().sequence()),
               "blob {}-{} is not a registered upload of term={}", blob.id().term(), blob.id().sequence(), term_);
    // A follower skips a blob without a good copy, which must not let this entry commit without its content.
    blobs_.retain_content(blob.id(), registered_uploads_->at(blob.id().sequence())->content);
  }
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

Task<> LeaderTerm::wait_for_lease() {
  while (!has_lease()) co_await lease_waiters_.wait();
}

void LeaderTerm::notify_waiters() {
  const LogIndex applied_index = get_applied_index();
  for (; notified_index_ < applied_index && !entry_waiters_.empty(); ++notified_index_) {
    entry_waiters_.front().notify_all();
    entry_waiters_.pop_front();
  }
  notified_index_ = applied_index;
  if (lease_waiters_.has_waiters() && has_lease()) lease_waiters_.notify_all();
}

bool LeaderTerm::is_overloaded() const {
  return node_.get_log().get_bytes_after(get_applied_index()) > context_.options.maximum_uncommitted_bytes;
}

void LeaderTerm::log_watermark_if_due(Instant now) {
  const uint64_t watermark = registered_uploads_->empty() ? next_upload_sequence_ : registered_uploads_->begin()->first;
  if (now < next_watermark_time_ || watermark == logged_watermark_) return;
  next_watermark_time_ = now + context_.options.upload_sweep_interval;
  logged_watermark_ = watermark;
  proto::Command command;
  *command.mutable_upload_watermark() = BlobKey(term_, watermark).to_id();
  propose(command, Urgency::kDeferred);
}

Task<Result<Upload>> LeaderTerm::upload_blob(Buffer content, bool is_move) {
  if (content.size() > kMaximumBlobBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "a blob of {} bytes exceeds {}", content.size(),
                         kMaximumBlobBytes);
  }
  const uint64_t sequence = next_upload_sequence_++;
  registered_uploads_->emplace(sequence, std::make_shared<UploadProgress>());
  Upload upload{.registration = ScopeGuard([uploads = registered_uploads_, sequence] { uploads->erase(sequence); })};
  *upload.blob.mutable_id() = BlobKey(term_, sequence).to_id();
  upload.blob.set_size(content.size());
  if (content.size() <= kMaximumInlineChecksumBytes) {
    upload.blob.set_checksum(compute_crc32c(content.get_view()));
  } else {
    upload.blob.set_checksum(co_await compute_blob_checksum(context_.disk, content));
  }
  HLFS_CO_TRY(co_await replicate_blob(upload.blob, std::move(content), is_move));
  co_return upload;
}

Task<Status> LeaderTerm::replicate_blob(proto::BlobReference blob, Buffer content, bool is_move) {
  // The transfers outlive a canceled upload, so that each replica tracks the file that it stores.
  const std::shared_ptr<UploadProgress> progress = registered_uploads_->at(blob.id().sequence());
  progress->content = content;
  const Instant now = context_.runtime.get_time();
  for (const ServerId peer : node_.list_peers()) {
    if (!node_.is_replicating_to(peer, now)) continue;
    background_tasks_.spawn(record_outcome(progress, peer, send_blob(context_, shard_, peer, blob, content, is_move)));
  }
  background_tasks_.spawn(
      record_outcome(progress, context_.self, blobs_.store_upload(blob, std::move(content), is_move)));

  const auto has_quorum = [&](bool (UploadProgress::*predicate)(ServerId) const) {
    return node_.has_majority([&](ServerId voter) { return (*progress.*predicate)(voter); });
  };
  while (!has_quorum(&UploadProgress::is_stored) || !progress->outcomes.at(context_.self)) {
    if (!has_quorum(&UploadProgress::may_be_stored)) co_return progress->describe_failure();
    co_await progress->changed.wait();
  }
  // The failure makes this replica transfer its leadership, so the request can be repeated.
  if (!progress->is_stored(context_.self))
    co_return make_error(ErrorCode::kUnreachable, "the leader could not store the blob");
  progress->has_reached_quorum = true;
  // A follower without the blob would have to fetch it while later entries wait.
  const Instant deadline = context_.runtime.get_time() + context_.options.upload_straggler_timeout;
  while (!progress->is_finished()) {
    const Duration timeout = std::max(deadline - context_.runtime.get_time(), Duration::zero());
    if (co_await wait_with_timeout(context_.runtime, progress->changed, timeout)) continue;
    count_event<"replication.upload_straggler_skipped">();
    break;
  }
  co_return Status{};
}

}  // namespace hlfs
