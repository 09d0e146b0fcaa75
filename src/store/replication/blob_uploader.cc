#include "replication/blob_uploader.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <tuple>
#include <utility>

#include "common/check.h"
#include "common/checksum.h"
#include "common/copy_count.h"
#include "common/event_counter.h"

namespace hlfs {

// The outcome of one upload on each replica that it was sent to; absent while the replica is storing it.
struct UploadProgress {
  std::map<ServerId, std::optional<Status>> outcomes;
  Notifier changed;
  Buffer content;
  Instant start_time;
  Instant retry_time;  // When failed transfers are next repeated, if the upload still lacks copies.
  std::optional<Instant> quorum_time;
  bool accepts_two_copies = false;  // See is_third_copy_refused().
  std::set<ServerId> late_followers;
  std::optional<LogIndex> entry_index;  // Of the first entry that adds the blob.

  bool is_stored(ServerId server) const {
    return outcomes.contains(server) && outcomes.at(server).value_or(make_error(ErrorCode::kTimeout)).has_value();
  }
  bool may_be_stored(ServerId server) const {
    return outcomes.contains(server) && outcomes.at(server).value_or(Status{}).has_value();
  }
  bool may_have_space(ServerId server) const {
    return !outcomes.contains(server) || !has_error(outcomes.at(server).value_or(Status{}), ErrorCode::kNoSpace);
  }
};

// What the transfers of one term share. They may outlive it.
struct TransferState {
  std::map<ServerId, Instant> progress_times;  // When a transfer to each peer last made progress.
  ServerId first_follower;                     // Preferred for the next first transfer.
  size_t first_transfer_count = 0;
  Notifier deferral_ended;  // The last first transfer has finished, or one has failed.
};

namespace {

static_assert(kMaximumBlobBytes == BlobStore::kMaximumBytes);

// Up to this size, a checksum costs less than the handoff to another thread.
constexpr size_t kMaximumInlineChecksumBytes = 256 << 10;
// The longest deferral, and so the cost of a first follower that stalls.
constexpr Duration kDeferralTimeout = 50ms;
// Once all backlogs of a server add up to this many full ones, each may hold only one blob.
constexpr size_t kFullBacklogsPerServer = 4;
// Uploads wait this long for the space of a member that is down. It covers a reboot, and is below the default
// `operation_timeout` of a client.
constexpr Duration kMemberReturnTimeout = 4min;

// A group that is planned with three voters needs two copies, also while leaving members stay for a full holder.
int64_t get_required_copy_count(const proto::Configuration& configuration, const GroupPlacement& placement) {
  const int64_t majority_count = configuration.voters_size() / 2 + 1;
  if (configuration.metadata_members().empty()) return majority_count;
  const bool is_planned_with_three_voters =
      std::ssize(placement.members) == kBlobCopyCount && placement.version == configuration.placement_version();
  return std::min(majority_count, is_planned_with_three_voters ? kBlobCopyCount - 1 : kBlobCopyCount);
}

template <class Predicate>
int64_t count_voters(const proto::Configuration& configuration, Predicate predicate) {
  return std::ranges::count_if(configuration.voters(), [&](uint32_t voter) { return predicate(ServerId{voter}); });
}

// Whether two voters are excluded and another one is full, so that only two of five can store the blob.
bool is_third_copy_refused(const proto::Configuration& configuration, const UploadProgress& progress) {
  return configuration.excluded_voters_size() >= 2 &&
         count_voters(configuration, [&](ServerId voter) { return !progress.may_have_space(voter); }) > 0;
}

int64_t get_required_copy_count(const proto::Configuration& configuration, const GroupPlacement& placement,
                                const UploadProgress& progress) {
  const int64_t count = get_required_copy_count(configuration, placement);
  return progress.accepts_two_copies ? std::min(count, kBlobCopyCount - 1) : count;
}

Task<Status> send_blob(const ReplicaContext& context, ShardId shard, ServerId receiver, proto::BlobReference blob,
                       Buffer content, bool is_move, std::shared_ptr<TransferState> transfers) {
  proto::StoreBlobRequest request;
  request.set_is_move(is_move);
  request.set_shard(shard);
  *request.mutable_blob() = std::move(blob);
  Instant& progress_time = transfers->progress_times[receiver];
  const TrafficClass traffic_class = is_move ? TrafficClass::kBackground : TrafficClass::kReplication;
  HLFS_CO_TRY(co_await context.call_peer(
      receiver, kStoreBlobMethod, request,
      {.payload = std::move(content), .traffic_class = traffic_class, .progress_time = &progress_time}));
  progress_time = context.runtime.get_time();
  co_return Status{};
}

Task<Status> run_first_transfer(std::shared_ptr<TransferState> transfers, Task<Status> transfer) {
  ++transfers->first_transfer_count;
  const Status status = co_await transfer;
  if (--transfers->first_transfer_count == 0 || !status) transfers->deferral_ended.notify_all();
  co_return status;
}

Task<Status> defer_transfer(Runtime& runtime, std::shared_ptr<TransferState> transfers, Task<Status> transfer) {
  count_event<"replication.transfer_deferred">();
  if (transfers->first_transfer_count > 0)
    co_await wait_with_timeout(runtime, transfers->deferral_ended, kDeferralTimeout);
  co_return co_await transfer;
}

bool may_majority_have_space(const UploadProgress& progress, const RaftNode& node) {
  const proto::Configuration& configuration = node.get_log().get_latest_configuration();
  std::vector<uint32_t> members(configuration.voters().begin(), configuration.voters().end());
  if (members.size() == 2) {
    members.insert(members.end(), configuration.learners().begin(), configuration.learners().end());
    if (configuration.has_removed_voter()) members.push_back(configuration.removed_voter());
  }
  std::erase_if(members, [&](uint32_t member) {
    return node.get_unresponsive_duration(ServerId{member}) >= kMemberReturnTimeout;
  });
  const auto may_have_space = [&](uint32_t member) { return progress.may_have_space(ServerId{member}); };
  return 2 * std::ranges::count_if(members, may_have_space) > std::ssize(members);
}

Task<> record_outcome(std::shared_ptr<UploadProgress> progress, ServerId server, Task<Status> task) {
  co_await store_result(std::move(task), progress->outcomes[server], &progress->changed);
}

}  // namespace

BlobUploader::BlobUploader(const ReplicaContext& context, ShardId shard, RaftNode& node, ReplicaBlobs& blobs,
                           TaskScope& background_tasks, Callback send_messages)
    : context_(context),
      shard_(shard),
      node_(node),
      blobs_(blobs),
      background_tasks_(background_tasks),
      send_messages_(std::move(send_messages)),
      term_(node.get_term()),
      transfers_(std::make_shared<TransferState>()) {
  node_.set_removal_guard(
      [this](const proto::Configuration& configuration) { return are_uploads_durable_in(configuration); });
  node_.set_send_limit([this](ServerId follower) {
    const std::multiset<LogIndex>& indexes = backlogs_[follower].entry_indexes;
    return indexes.empty() ? std::numeric_limits<LogIndex>::max() : *indexes.begin() - 1;
  });
}

BlobUploader::~BlobUploader() {
  node_.set_removal_guard({});
  node_.set_send_limit({});
}

void BlobUploader::record_proposal(const proto::BlobId& id, LogIndex index) {
  HLFS_CHECK(id.term() == term_ && registered_uploads_->contains(id.sequence()),
             "blob {}-{} is not a registered upload of term={}", id.term(), id.sequence(), term_);
  UploadProgress& progress = *registered_uploads_->at(id.sequence());
  // A follower skips a blob without a good copy, which must not let this entry commit without its content.
  blobs_.retain_content(id, progress.content);
  if (progress.entry_index) return;
  progress.entry_index = index;
  for (const ServerId follower : progress.late_followers) backlogs_[follower].entry_indexes.insert(index);
}

uint64_t BlobUploader::get_watermark() const {
  return registered_uploads_->empty() ? next_sequence_ : registered_uploads_->begin()->first;
}

bool BlobUploader::are_uploads_durable_in(const proto::Configuration& configuration) const {
  return std::ranges::all_of(*registered_uploads_, [&](const auto& upload) {
    const auto is_stored = [&](ServerId voter) { return upload.second->is_stored(voter); };
    return !upload.second->quorum_time ||
           count_voters(configuration, is_stored) >=
               get_required_copy_count(configuration, blobs_.get_placement(), *upload.second);
  });
}

Task<Result<Upload>> BlobUploader::upload_blob(Buffer content, bool is_move) {
  if (content.size() > kMaximumBlobBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "a blob of {} bytes exceeds {}", content.size(),
                         kMaximumBlobBytes);
  }
  const uint64_t sequence = next_sequence_++;
  registered_uploads_->emplace(sequence, std::make_shared<UploadProgress>());
  Upload upload{.registration = ScopeGuard([uploads = registered_uploads_, sequence] { uploads->erase(sequence); })};
  *upload.blob.mutable_id() = BlobKey(term_, sequence).to_id();
  upload.blob.set_size(content.size());
  if (content.size() <= kMaximumInlineChecksumBytes) {
    upload.blob.set_checksum(compute_crc32c(content.get_view()));
  } else {
    upload.blob.set_checksum(co_await compute_blob_checksum(context_.disks.get_primary(), content));
  }
  HLFS_CO_TRY(co_await replicate_blob(upload.blob, content, is_move));
  if (!is_move)
    context_.recent_blobs->insert_blob(shard_, upload.blob, std::move(content), context_.runtime.get_time());
  co_return upload;
}

std::optional<ServerId> BlobUploader::select_first_follower() {
  if (has_substitutes()) return std::nullopt;
  const Instant now = context_.runtime.get_time();
  std::optional<ServerId> selected;
  for (const ServerId peer : node_.list_peers()) {
    if (!node_.is_replicating_to(peer, now)) continue;
    const Backlog& backlog = backlogs_[peer];
    if (backlog.byte_count >= context_.options.maximum_late_transfer_bytes / 2) return std::nullopt;
    const auto is_in_pair = [&](ServerId voter) { return voter == context_.self || voter == peer; };
    if (backlog.transfer_count > 0 || !node_.is_healthy(peer, now) || !node_.has_majority(is_in_pair)) continue;
    if (!selected || peer == transfers_->first_follower) selected = peer;
  }
  return selected;
}

// The transfers outlive a canceled upload, so that each replica tracks the file that it stores.
void BlobUploader::start_transfers(const proto::BlobReference& blob, bool is_move) {
  const std::shared_ptr<UploadProgress> progress = registered_uploads_->at(blob.id().sequence());
  const auto make_transfer = [&](ServerId peer) {
    transfers_->progress_times.try_emplace(peer);
    return send_blob(context_, shard_, peer, blob, progress->content, is_move, transfers_);
  };
  const auto first_follower =
      is_move || blob.size() < context_.options.minimum_deferred_blob_bytes ? std::nullopt : select_first_follower();
  if (first_follower) {
    transfers_->first_follower = *first_follower;
    background_tasks_.spawn(
        record_outcome(progress, *first_follower, run_first_transfer(transfers_, make_transfer(*first_follower))));
  }
  const Instant now = context_.runtime.get_time();
  for (const ServerId peer : node_.list_peers()) {
    if (peer == first_follower || node_.is_metadata_member(peer) || !node_.is_replicating_to(peer, now)) continue;
    // This blob holder would limit the rate of uploads. It fetches the blob at its own rate instead.
    if (has_substitutes() && backlogs_[peer].transfer_count > 0 && !node_.accepts_uploads(peer, now)) continue;
    background_tasks_.spawn(record_outcome(
        progress, peer,
        first_follower ? defer_transfer(context_.runtime, transfers_, make_transfer(peer)) : make_transfer(peer)));
  }
  background_tasks_.spawn(
      record_outcome(progress, context_.self, blobs_.store_upload(blob, progress->content, is_move)));
}

bool BlobUploader::is_copy_expected(const UploadProgress& progress, ServerId voter) const {
  if (!progress.may_be_stored(voter)) return false;
  if (progress.is_stored(voter) || voter == context_.self) return true;
  const Instant now = context_.runtime.get_time();
  const Instant progress_time = std::max(progress.start_time, transfers_->progress_times.at(voter));
  return node_.accepts_uploads(voter, now) && now < progress_time + context_.options.upload_straggler_timeout;
}

int64_t BlobUploader::start_substitute_transfers(const proto::BlobReference& blob, bool is_move) {
  const std::shared_ptr<UploadProgress> progress = registered_uploads_->at(blob.id().sequence());
  const auto count_expected_copies = [&] {
    return count_voters(node_.get_log().get_latest_configuration(),
                        [&](ServerId voter) { return is_copy_expected(*progress, voter); });
  };
  if (count_expected_copies() >= kBlobCopyCount) return kBlobCopyCount;
  const Instant now = context_.runtime.get_time();
  if (now >= progress->retry_time) {
    // A peer that was restarting may now be the only one that can replace a substitute with a hung disk.
    progress->retry_time = now + context_.options.upload_straggler_timeout;
    std::erase_if(progress->outcomes, [&](const auto& outcome) {
      const ServerId peer = outcome.first;
      return !progress->may_be_stored(peer) && progress->may_have_space(peer) && node_.accepts_uploads(peer, now);
    });
  }
  std::vector<ServerId> peers = node_.list_peers();
  std::ranges::sort(peers, {}, [&](ServerId peer) {
    return std::tuple(!node_.accepts_uploads(peer, now), node_.is_metadata_member(peer), peer);
  });
  const auto may_be_stored = [&](ServerId voter) { return progress->may_be_stored(voter); };
  for (const ServerId peer : peers) {
    if (progress->outcomes.contains(peer) || !node_.is_voter(peer) || !node_.is_replicating_to(peer, now)) continue;
    // While all disks are overloaded, further copies would only add to the load.
    if (node_.has_stalled_upload(peer) &&
        count_voters(node_.get_log().get_latest_configuration(), may_be_stored) >= kBlobCopyCount) {
      continue;
    }
    count_event<"replication.substitute_transfer_started">();
    background_tasks_.spawn(record_outcome(
        progress, peer, send_blob(context_, shard_, peer, blob, progress->content, is_move, transfers_)));
    if (count_expected_copies() >= kBlobCopyCount) break;
  }
  return count_expected_copies();
}

Task<Status> BlobUploader::replicate_blob(proto::BlobReference blob, Buffer content, bool is_move) {
  const std::shared_ptr<UploadProgress> progress = registered_uploads_->at(blob.id().sequence());
  progress->content = std::move(content);
  progress->start_time = context_.runtime.get_time();
  progress->retry_time = progress->start_time + context_.options.upload_straggler_timeout;
  start_transfers(blob, is_move);

  while (true) {
    const proto::Configuration& configuration = node_.get_log().get_latest_configuration();
    // A move can wait, and its source has more copies.
    progress->accepts_two_copies = !is_move && is_third_copy_refused(configuration, *progress);
    const int64_t required_count = get_required_copy_count(configuration, blobs_.get_placement(), *progress);
    // Where two copies suffice, a third voter that is up still gets one first.
    const int64_t copy_count =
        std::max(required_count, has_substitutes() ? start_substitute_transfers(blob, is_move) : 0);
    const auto is_stored = [&](ServerId voter) { return progress->is_stored(voter); };
    if (count_voters(configuration, is_stored) >= copy_count && progress->outcomes.at(context_.self)) break;
    if (count_voters(configuration, [&](ServerId voter) { return progress->may_be_stored(voter); }) < required_count) {
      // One full disk beside an unresponsive or excluded replica is a temporary failure, until kMemberReturnTimeout.
      if (may_majority_have_space(*progress, node_) && !node_.is_majority_full()) {
        co_return make_error(ErrorCode::kUnreachable, "a majority of the replicas could not store the blob");
      }
      co_return make_error(ErrorCode::kNoSpace, "shard {} has no free space", shard_);
    }
    if (has_substitutes()) {
      co_await wait_with_timeout(context_.runtime, progress->changed, context_.options.raft.tick_interval);
    } else {
      co_await progress->changed.wait();
    }
  }
  // Only here could another leader accept the request. Each change of the leader delays the reclamation of space.
  if (!progress->is_stored(context_.self)) {
    blobs_.record_upload_failure();
    co_return make_error(ErrorCode::kUnreachable, "the leader could not store the blob");
  }
  progress->quorum_time = context_.runtime.get_time();
  co_await wait_for_stragglers(*progress, is_move);
  const bool was_first_follower_overtaken =
      blob.size() >= context_.options.minimum_deferred_blob_bytes && !progress->is_stored(transfers_->first_follower);
  for (const auto& [server, outcome] : progress->outcomes) {
    if (!outcome) late_transfer_tasks_.spawn(track_late_transfer(progress, server));
    if (was_first_follower_overtaken && server != context_.self && progress->is_stored(server)) {
      transfers_->first_follower = server;
    }
  }
  co_return Status{};
}

bool BlobUploader::may_finish_early(const UploadProgress& progress) {
  size_t limit_bytes = context_.options.maximum_late_transfer_bytes;
  if (context_.totals->late_transfer_bytes >= kFullBacklogsPerServer * limit_bytes) limit_bytes = 1;
  for (const auto& [server, outcome] : progress.outcomes) {
    // The three copies limit the rate then, and that holder gets no further upload while it has a backlog.
    if (has_substitutes() && node_.has_stalled_upload(server)) continue;
    if (!outcome && backlogs_[server].byte_count >= limit_bytes) return false;
  }
  const Instant now = context_.runtime.get_time();
  return node_.has_majority([&](ServerId voter) {
    return voter == context_.self ||
           (progress.is_stored(voter) && backlogs_[voter].transfer_count == 0 && node_.is_caught_up(voter, now));
  });
}

Duration BlobUploader::get_straggler_timeout(const UploadProgress& progress, ServerId follower) const {
  if (progress.outcomes.at(follower)) return 0s;
  const Instant progress_time = std::max(progress.quorum_time.value(), transfers_->progress_times.at(follower));
  const Instant deadline = std::min(progress_time + context_.options.upload_straggler_timeout,
                                    progress.quorum_time.value() + context_.options.maximum_straggler_delay);
  return deadline - context_.runtime.get_time();
}

// A move waits for every replica, because that limits its rate.
Task<> BlobUploader::wait_for_stragglers(UploadProgress& progress, bool is_move) {
  while (is_move || !may_finish_early(progress)) {
    Duration timeout = 0s;
    for (const auto& [server, outcome] : progress.outcomes) {
      timeout = std::max(timeout, get_straggler_timeout(progress, server));
    }
    if (timeout == 0s) co_return;
    co_await wait_with_timeout(context_.runtime, progress.changed, timeout);
  }
}

Task<> BlobUploader::track_late_transfer(std::shared_ptr<UploadProgress> progress, ServerId follower) {
  count_event<"replication.late_transfer_started">();
  Backlog& backlog = backlogs_[follower];
  ++backlog.transfer_count;
  backlog.byte_count += progress->content.size();
  context_.totals->late_transfer_bytes += progress->content.size();
  const ScopeGuard release(
      [totals = context_.totals, size = progress->content.size()] { totals->late_transfer_bytes -= size; });
  progress->late_followers.insert(follower);
  while (true) {
    const Duration timeout = get_straggler_timeout(*progress, follower);
    if (timeout <= 0s) break;
    co_await wait_with_timeout(context_.runtime, progress->changed, timeout);
  }
  if (!progress->outcomes.at(follower)) count_event<"replication.upload_straggler_skipped">();
  --backlog.transfer_count;
  backlog.byte_count -= progress->content.size();
  progress->late_followers.erase(follower);
  if (progress->entry_index) {
    const auto position = backlog.entry_indexes.find(*progress->entry_index);
    HLFS_CHECK(position != backlog.entry_indexes.end(), "entry_index={} is not withheld", *progress->entry_index);
    backlog.entry_indexes.erase(position);
    send_messages_();
  }
  for (const auto& [sequence, upload] : *registered_uploads_) {
    if (upload->quorum_time) upload->changed.notify_all();
  }
}

}  // namespace hlfs
