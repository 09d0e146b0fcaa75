#include "replication/replica_blobs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/event_counter.h"
#include "replication/blob_rows.h"

namespace hlfs {
namespace {

// The bytes of the blobs that a server fetches or relocates at once. Each run of transfers has at least one.
constexpr uint64_t kTransferBytesPerServer = 16 << 20;
constexpr uint64_t kTransferBytesPerDisk = 32 << 20;
constexpr uint32_t kMinimumTransferBytes = 512 << 10;
// For this long after a failed fetch, a peer is asked last.
constexpr Duration kFetchFailureLifetime = 1min;

}  // namespace

ReplicaBlobs::ReplicaBlobs(const ReplicaContext& context, ShardId shard, const RaftNode& node,
                           const StateMachine& state)
    : context_(context), shard_(shard), node_(node), state_(state), store_(context.disks, get_blob_directory(shard)) {}

Task<Status> ReplicaBlobs::store_upload(proto::BlobReference blob, Buffer content, bool is_move) {
  if (is_move) move_upload_time_ = context_.runtime.get_time();
  // The writes of a move yield to all others, so their duration tells nothing about the disk.
  const auto start_time = upload_start_times_.insert(is_move ? Instant::max() : context_.runtime.get_time());
  const ScopeGuard on_finish([this, start_time] { upload_start_times_.erase(start_time); });
  const uint64_t generation = context_.disks.get_generation();
  const Status status = co_await store_.put_upload(blob, std::move(content), is_move);
  track_file(blob.id(), status ? std::optional(generation) : std::nullopt);
  if (!status && !node_.is_leader()) record_upload_failure();
  co_return status;
}

bool ReplicaBlobs::has_stalled_upload() const {
  return !upload_start_times_.empty() &&
         *upload_start_times_.begin() <= context_.runtime.get_time() - context_.options.upload_straggler_timeout;
}

bool ReplicaBlobs::has_durable_upload(const proto::BlobId& id) const {
  const auto found = pending_.find(BlobKey(id));
  return found != pending_.end() && found->second.durable_generation == context_.disks.get_generation();
}

void ReplicaBlobs::track_file(const proto::BlobId& id, std::optional<uint64_t> durable_generation) {
  if (state_.has_blob_row(id)) {
    if (!is_holder()) unconfirmed_partitions_.set(get_blob_name(id).get_partition());
    return;
  }
  if (BlobKey(id) >= state_.get_watermark()) {
    PendingFile& file = pending_[BlobKey(id)];
    file.durable_generation = std::max(file.durable_generation, durable_generation);
  } else {
    release_file(BlobKey(id));
  }
}

void ReplicaBlobs::record_misplaced_file(const proto::BlobId& id) {
  if (const auto file = pending_.find(BlobKey(id)); file != pending_.end()) file->second.is_misplaced = true;
  if (state_.has_blob_row(id)) unconfirmed_partitions_.set(get_blob_name(id).get_partition());
}

// The job runs although nothing awaits it. Applying the entry repeats it.
void ReplicaBlobs::reclaim_file(const proto::BlobId& id) { std::ignore = store_.remove_blob(id); }

void ReplicaBlobs::reclaim_released_files() {
  for (const ReleasedFile& file : std::exchange(released_files_, {})) remover_.add_file(file.id);
}

bool ReplicaBlobs::remove_released_files(const std::optional<Error>& flush_error) {
  space_trend_.add_sample(context_.disks.get_blob_space(), context_.runtime.get_time());
  const LogIndex commit_index = node_.get_durable_commit_index();
  const bool is_flush_blocked = flush_error && flush_error->code == ErrorCode::kNoSpace;
  // A restore may have to import them: the copy of the shard to which they have moved can predate that move.
  const bool may_await_restore = placement_.is_frozen || (node_.is_recovering() && !node_.get_leader());
  if (may_await_restore && !is_flush_blocked && !is_short_of_space()) return false;
  const LogIndex removable_index =
      is_flush_blocked ? commit_index : std::min(commit_index, state_.get_store().get_durable_index());
  while (!released_files_.empty() && released_files_.front().applied_index <= removable_index) {
    remover_.add_file(released_files_.front().id);
    released_files_.pop_front();
  }
  remover_.start_removals();
  return !released_files_.empty() && released_files_.back().applied_index > commit_index;
}

bool ReplicaBlobs::needs_early_flush() const {
  const LogIndex flushed_index = state_.get_store().get_durable_index();
  const bool has_waiting_files = !released_files_.empty() && released_files_.back().applied_index > flushed_index;
  return requested_flush_index_ > flushed_index || (has_waiting_files && is_short_of_space());
}

void ReplicaBlobs::handle_applied(const proto::Command& command) {
  if (was_holder_ != is_holder()) {
    was_holder_ = was_promoted_ = is_holder();
    unconfirmed_partitions_.set();
    deferred_index_ = std::max(deferred_index_, state_.get_applied().index);
  }
  for (const proto::BlobReference& blob : command.added_blobs()) {
    const bool needs_sweep = is_holder()
                                 ? !has_durable_upload(blob.id()) || pending_.at(BlobKey(blob.id())).is_misplaced
                                 : pending_.contains(BlobKey(blob.id()));
    if (needs_sweep) unconfirmed_partitions_.set(get_blob_name(blob.id()).get_partition());
    pending_.erase(BlobKey(blob.id()));
  }
  for (const proto::BlobId& id : command.deleted_blobs()) release_file(BlobKey(id));
  while (!pending_.empty() && pending_.begin()->first < state_.get_watermark()) {
    const BlobKey id = pending_.extract(pending_.begin()).key();
    if (state_.has_blob_row(id.to_id())) continue;
    count_event<"replication.abandoned_upload_deleted">();
    release_file(id);
  }
}

// The fetches of a rebuild start at each peer in turn, to use the links and disks of all. Others start at the leader.
// Metadata members follow the blob holders, since they have few blobs.
std::vector<ServerId> ReplicaBlobs::rank_peers(bool is_rebuild) {
  std::vector<ServerId> peers;
  std::vector<ServerId> metadata_peers;
  std::vector<ServerId> failed_peers;
  const Instant now = context_.runtime.get_time();
  std::erase_if(fetch_failure_times_,
                [now](const auto& failure) { return now - failure.second > kFetchFailureLifetime; });
  for (const ServerId peer : node_.list_peers()) {
    const bool is_first = !is_rebuild && peer == node_.get_leader();
    if ((!is_first && (fetch_failure_times_.contains(peer) || contains_id(placement_.failed_members, peer))) ||
        (node_.is_leader() && !node_.is_replicating_to(peer, now))) {
      failed_peers.push_back(peer);
    } else {
      (!is_first && node_.is_metadata_member(peer) ? metadata_peers : peers).push_back(peer);
    }
  }
  if (is_rebuild && !peers.empty()) std::ranges::rotate(peers, peers.begin() + fetch_count_++ % std::ssize(peers));
  peers.insert(peers.end(), metadata_peers.begin(), metadata_peers.end());
  peers.insert(peers.end(), failed_peers.begin(), failed_peers.end());
  return peers;
}

Task<Result<Buffer>> ReplicaBlobs::fetch_blob(RequiredBlob required, bool may_repair) {
  proto::FetchBlobRequest request;
  request.set_shard(shard_);
  *request.mutable_blob() = required.blob;
  request.set_added_index(required.added_index);
  request.set_may_repair(may_repair);
  request.set_term(node_.get_term());
  // A responder that repairs its copy fetches in turn, which needs an earlier class.
  const TrafficClass traffic_class = may_repair ? TrafficClass::kBackground : TrafficClass::kReplication;
  const std::optional<ServerId> initial_leader = node_.get_leader();
  // Without a leader, the list of peers may be outdated.
  bool have_all_answered = initial_leader.has_value();
  bool has_unreadable_copy = false;
  bool has_corrupt_copy = required.has_corrupt_copy;
  bool has_silent_failed_member = false;
  for (const ServerId peer : rank_peers(required.is_rebuild)) {
    const bool was_replicating = node_.is_replicating_to(peer, context_.runtime.get_time());
    const auto should_cancel = [&] {
      // A leader ranks a peer last once that has stopped answering its heartbeats.
      if (was_replicating && node_.is_leader() && !node_.is_replicating_to(peer, context_.runtime.get_time()))
        return true;
      // A new leader may need the waiting entry to commit, and `peer` may be its silent predecessor.
      const std::optional<ServerId> leader = node_.get_leader();
      return may_repair && !required.is_rebuild && leader && leader != initial_leader && leader != peer;
    };
    Buffer content;
    auto call = context_.call_peer(
        peer, kFetchBlobMethod, request,
        {.reply_payload = &content, .traffic_class = traffic_class, .reply_payload_bytes = required.blob.size()});
    const auto response = co_await run_unless(context_, std::move(call), should_cancel);
    const bool is_unreadable =
        may_repair && (has_error(response, ErrorCode::kIoError) || has_error(response, ErrorCode::kCorruption));
    has_unreadable_copy |= is_unreadable;
    has_corrupt_copy |= response && response->is_corrupt();
    if (!response && !is_unreadable) {
      // With kBusy, the peer has no copy, and has itself asked a failed member.
      const bool is_failed = contains_id(placement_.failed_members, peer) || has_error(response, ErrorCode::kBusy);
      has_silent_failed_member |= is_failed;
      have_all_answered &= is_failed;
    }
    if (!response || response->is_missing()) {
      if (!response || !node_.is_metadata_member(peer)) fetch_failure_times_[peer] = context_.runtime.get_time();
      continue;
    }
    if (response->is_deleted()) co_return make_error(ErrorCode::kNotFound, "the blob was deleted");
    const uint32_t checksum = co_await compute_blob_checksum(context_.disks.get_primary(), content);
    if (content.size() == required.blob.size() && checksum == required.blob.checksum()) co_return content;
    have_all_answered = false;
  }
  ErrorCode code = has_unreadable_copy ? ErrorCode::kBusy : ErrorCode::kCorruption;
  // Without a corrupt copy, the blob was probably stored only on the members that are down.
  if (has_silent_failed_member && !has_corrupt_copy) code = ErrorCode::kBusy;
  co_return make_error(have_all_answered ? code : ErrorCode::kUnreachable,
                       "no reachable replica of shard {} has a good copy of blob {}-{}", shard_,
                       request.blob().id().term(), request.blob().id().sequence());
}

Task<Status> ReplicaBlobs::acquire_blob(RequiredBlob required, ReserveUse reserve_use) {
  HLFS_CO_TRY_ASSIGN(const bool is_stored, co_await store_.contains_blob(required.blob));
  if (is_stored) co_return Status{};
  // The callers retry at short intervals, and each attempt would transfer the blob again.
  if (context_.disks.count_receiving_disks() == 0) {
    co_return make_error(ErrorCode::kIoError, "no blob directory is available");
  }
  HLFS_CO_TRY_ASSIGN(const Buffer content, co_await fetch_blob(required, /*may_repair=*/true));
  count_event<"replication.blob_fetched">();
  Status status = co_await store_.put_blob(required.blob, content, reserve_use);
  // The other codes would say that the blob is deleted or lost.
  if (!status && !has_error(status, ErrorCode::kNoSpace)) status.error().code = ErrorCode::kIoError;
  co_return status;
}

Task<Status> ReplicaBlobs::acquire_blobs(std::vector<RequiredBlob> blobs, ReserveUse reserve_use) {
  const auto acquire_or_skip = [&](size_t index) -> Task<Status> {
    const uint64_t generation = context_.disks.get_generation();
    const Status status = co_await acquire_blob(blobs[index], reserve_use);
    if (!blobs[index].is_rebuild) track_file(blobs[index].blob.id(), status ? std::optional(generation) : std::nullopt);
    if (has_error(status, ErrorCode::kNotFound)) {
      // This replica cannot lead before it has the committed entry that deleted the blob.
      count_event<"replication.deleted_blob_waived">();
    } else if (has_error(status, ErrorCode::kCorruption)) {
      // Waiting cannot bring the blob back, and would keep this replica from protecting the shard's other data.
      spdlog::error("{}", status.error().message);
    } else if (has_error(status, ErrorCode::kBusy) && blobs[index].may_defer) {
      co_await defer_blobs(blobs[index].added_index, std::vector(1, blobs[index]));
    } else {
      co_return status;
    }
    co_return Status{};
  };
  std::vector<proto::BlobReference> references(blobs.size());
  std::ranges::transform(blobs, references.begin(), &RequiredBlob::blob);
  co_return co_await run_transfers(references, acquire_or_skip);
}

Task<> ReplicaBlobs::defer_blobs(LogIndex index, std::vector<RequiredBlob> blobs) {
  std::vector<Task<Status>> removals;
  removals.reserve(blobs.size());
  for (const RequiredBlob& required : blobs) removals.push_back(store_.remove_incomplete_blob(required.blob));
  // A disk error must not stop the log. No other server deletes its copy without a verification of this one.
  co_await wait_for_all(std::move(removals));
  deferred_index_ = std::max(deferred_index_, index);
}

bool ReplicaBlobs::may_defer_blobs(const proto::Configuration& configuration) const {
  return contains_id(configuration.voters(), context_.self) ||
         (contains_id(configuration.learners(), context_.self) && !configuration.has_leaving_member()) ||
         (configuration.has_removed_voter() && configuration.removed_voter() == context_.self);
}

Task<Status> ReplicaBlobs::restore_blob(proto::BlobReference blob) {
  if (!state_.has_blob_row(blob.id()) || !is_holder()) co_return Status();
  // Disks that fill together can each lack a few acknowledged blobs. Those get the same reserve as in AppendGate.
  const uint64_t file_bytes = kDiskBlockBytes + blob.size();
  const ReserveUse reserve_use = context_.disks.is_full(file_bytes) ? ReserveUse::kQuarter : ReserveUse::kNone;
  if (context_.disks.count_receiving_disks() == 0 || context_.disks.is_full(file_bytes, reserve_use)) {
    co_return make_error(ErrorCode::kNoSpace, "no disk has space");
  }
  const Status status = co_await acquire_blob({blob, state_.get_applied().index, /*is_rebuild=*/true}, reserve_use);
  // The blob may have been deleted meanwhile.
  track_file(blob.id());
  if (status) count_event<"replication.missing_blob_restored">();
  if (has_error(status, ErrorCode::kCorruption) && context_.disks.has_unavailable_disk()) {
    co_return make_error(ErrorCode::kUnreachable, "{}", status.error().message);
  }
  co_return has_error(status, ErrorCode::kNotFound) ? Status() : status;
}

Task<Status> ReplicaBlobs::run_transfers(std::span<const proto::BlobReference> blobs,
                                         std::function<Task<Status>(size_t)> transfer) {
  std::atomic<uint64_t>& server_bytes = context_.totals->transfer_bytes;
  const uint64_t maximum_bytes =
      kTransferBytesPerServer + kTransferBytesPerDisk * context_.disks.count_receiving_disks();
  Status first_failure;
  Notifier transfer_ended;
  const auto run_transfer = [&](size_t index) -> Task<> {
    const uint64_t bytes = std::max(blobs[index].size(), kMinimumTransferBytes);
    server_bytes += bytes;
    const ScopeGuard reservation([&server_bytes, bytes] { server_bytes -= bytes; });
    if (Status status = co_await transfer(index); first_failure) first_failure = std::move(status);
    transfer_ended.notify_all();
  };
  TaskScope transfers;
  for (size_t index = 0; index < blobs.size(); ++index) {
    while (!transfers.empty() && server_bytes >= maximum_bytes) co_await transfer_ended.wait();
    if (!first_failure) break;
    transfers.spawn(run_transfer(index));
  }
  co_await transfers.wait_until_empty();
  co_return first_failure;
}

Task<Status> ReplicaBlobs::replace_file(proto::BlobReference blob, Buffer content) {
  // A deletion after each of these checks is ordered after the write.
  if (!state_.has_blob_row(blob.id())) co_return Status{};
  Status status = co_await store_.put_blob(blob, content);
  // The replacement of a file returns its space at once.
  if (has_error(status, ErrorCode::kNoSpace) &&
      (co_await store_.contains_blob(blob, /*was_durable=*/true)).value_or(false)) {
    if (!state_.has_blob_row(blob.id())) co_return Status{};
    status = co_await store_.put_blob(blob, content, ReserveUse::kHalf);
  }
  if (status) count_event<"replication.blob_repaired">();
  co_return status;
}

Task<Status> ReplicaBlobs::repair_blob(proto::BlobReference blob) {
  const Result<Buffer> content = co_await fetch_blob({blob, state_.get_applied().index}, /*may_repair=*/false);
  if (has_error(content, ErrorCode::kNotFound)) co_return Status{};
  if (!content) co_return Failure(content.error());
  co_return co_await replace_file(blob, *content);
}

Task<Result<Buffer>> ReplicaBlobs::fetch_and_repair(proto::BlobReference blob, bool has_corrupt_copy) {
  const RequiredBlob required{
      .blob = blob, .added_index = state_.get_applied().index, .has_corrupt_copy = has_corrupt_copy};
  HLFS_CO_TRY_ASSIGN(const Buffer content, co_await fetch_blob(required, /*may_repair=*/false));
  if (is_holder()) std::ignore = co_await replace_file(blob, content);  // The scrub reports a copy that stays damaged.
  co_return content;
}

Task<Result<Buffer>> ReplicaBlobs::read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length) {
  return read_or_repair(store_.read_blob(blob, offset, length), blob, offset, length);
}

Task<Result<Buffer>> ReplicaBlobs::export_blob(const proto::BlobReference& blob) {
  return read_or_repair(store_.export_blob(blob), blob, 0, blob.size());
}

Task<Result<Buffer>> ReplicaBlobs::read_or_repair(Task<Result<Buffer>> local_read, proto::BlobReference blob,
                                                  uint32_t offset, uint32_t length) {
  Result<Buffer> local = co_await std::move(local_read);
  if (local) co_return local;
  if (!state_.has_blob_row(blob.id())) {
    co_return make_error(ErrorCode::kNotFound, "shard {} has no blob {}-{}", shard_, blob.id().term(),
                         blob.id().sequence());
  }
  const Result<Buffer> content = co_await fetch_and_repair(blob, has_error(local, ErrorCode::kCorruption));
  if (content) co_return content->get_slice(offset, length);
  if (!state_.has_blob_row(blob.id())) co_return make_error(ErrorCode::kNotFound, "the blob was deleted");
  // The local error may be transient.
  if (has_error(local, ErrorCode::kIoError)) co_return make_error(ErrorCode::kUnreachable, "{}", local.error().message);
  if (has_error(content, ErrorCode::kBusy))
    co_return make_error(ErrorCode::kUnreachable, "{}", content.error().message);
  co_return content;
}

Task<> ReplicaBlobs::serve_fetch(proto::FetchBlobRequest request, bool has_all_blobs, IncomingCall call) {
  // Copied first, because the entry may be applied during the read.
  const auto pending = pending_.find(BlobKey(request.blob().id()));
  const std::optional<Buffer> retained_content = pending == pending_.end() ? std::nullopt : pending->second.content;
  const bool should_have_file = has_all_blobs && state_.has_blob_row(request.blob().id());
  Result<Buffer> content = co_await store_.export_blob(request.blob());
  if (!content && retained_content) content = *retained_content;
  const bool is_local_error_transient = has_error(content, ErrorCode::kIoError);
  const bool is_corrupt =
      has_error(content, ErrorCode::kCorruption) || (should_have_file && has_error(content, ErrorCode::kNotFound));
  if (!content && request.may_repair() && (is_holder() || node_.is_leader())) {
    const std::optional<std::string> row = state_.get_store().get(encode_blob_key(request.blob().id()));
    if (row) content = co_await fetch_and_repair(decode_blob_row(*row).value(), is_corrupt);
  }
  proto::FetchBlobResponse response;
  if (content) co_return call.send_reply(response, *content);
  response.set_is_deleted(node_.get_log().get_last().term >= request.term() &&
                          state_.get_applied().index >= request.added_index() &&
                          !state_.has_blob_row(request.blob().id()));
  // A transient error must not make the requester conclude that the blob is lost.
  const bool lacks_answer = has_error(content, ErrorCode::kUnreachable) || has_error(content, ErrorCode::kBusy);
  if (!response.is_deleted() && (is_local_error_transient || lacks_answer)) {
    co_return call.send_error(content.error());
  }
  response.set_is_missing(!response.is_deleted());
  response.set_is_corrupt(response.is_missing() && is_corrupt);
  call.send_reply(response);
}

}  // namespace hlfs
