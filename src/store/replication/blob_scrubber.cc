#include "replication/blob_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/event_counter.h"
#include "replication/blob_rows.h"

namespace hlfs {
namespace {

// Limits the time that a pass takes from the protocol thread.
constexpr size_t kRowsPerStep = 64;
// What a small blob counts against the scrub's rate, for its seeks.
constexpr uint32_t kMinimumScrubBytes = 512 << 10;
// The repair of further blobs waits for the next pass.
constexpr size_t kMaximumRetriedBlobCount = 1024;
constexpr int kRetriesPerStartDelay = 6;
constexpr const char* kCursorFile = "/scrub_cursor";

}  // namespace

BlobScrubber::BlobScrubber(const ReplicaContext& context, ShardId shard, const StateMachine& state, ReplicaBlobs& blobs,
                           BlobSweeper& sweeper)
    : context_(context), directory_(get_replica_directory(shard)), state_(state), blobs_(blobs), sweeper_(sweeper) {
  scrub_task_.spawn(scrub_periodically());
}

// Returns this replica's time for `blob`, at its share of the server's rate.
Duration BlobScrubber::compute_scrub_duration(const proto::BlobReference& blob, uint64_t used_bytes) const {
  const double bytes_per_second =
      std::max(static_cast<double>(context_.options.minimum_scrub_bytes_per_second),
               static_cast<double>(used_bytes) / to_seconds(context_.options.maximum_scrub_duration));
  const double seconds = std::max(blob.size(), kMinimumScrubBytes) / bytes_per_second;
  return std::chrono::duration_cast<Duration>(1s * seconds * context_.totals->scrub_count.load());
}

std::vector<proto::BlobReference> BlobScrubber::list_blobs(const std::string& start_key) const {
  std::vector<proto::BlobReference> blobs;
  if (!blobs_.is_holder()) return blobs;
  state_.get_store().scan(std::max<std::string_view>(start_key, kBlobRowsBegin), kBlobRowsEnd,
                          [&](std::string_view /*key*/, std::string_view value) {
                            blobs.push_back(decode_blob_row(value).value());
                            return blobs.size() < kRowsPerStep;
                          });
  return blobs;
}

Task<Status> BlobScrubber::scrub_blob(proto::BlobReference blob) {
  const Status status = co_await blobs_.get_store().verify_blob(blob);
  if (status || !state_.has_blob_row(blob.id())) co_return Status{};
  // A metadata member repairs only the copies that it has.
  if (!blobs_.is_holder() && !has_error(status, ErrorCode::kCorruption)) co_return Status{};
  // The sweep after the pass reports it as missing, and fetches it once there is space.
  if (has_error(status, ErrorCode::kNotFound) && context_.disks.is_full(blob.size())) co_return Status{};
  count_event<"replication.scrub_found_damage">();
  co_return co_await blobs_.repair_blob(blob);
}

void BlobScrubber::request_repair(const proto::BlobReference& blob) {
  // A sweep finds any number of missing files.
  if (requested_ids_.size() >= kMaximumRetriedBlobCount) return sweeper_.request_sweep_if_idle();
  if (requested_ids_.emplace(blob.id()).second) request_tasks_.spawn(run_requested_repair(blob));
}

Task<> BlobScrubber::run_requested_repair(proto::BlobReference blob) {
  const auto try_repair = [&]() -> Task<Status> {
    const ScopeGuard lock = co_await request_lock_.acquire();
    co_return co_await scrub_blob(blob);
  };
  // Beside an unavailable disk, every missing blob looks unreadable, and the sweep fetches those.
  bool is_missing = false;
  if (context_.disks.has_unavailable_disk()) {
    is_missing = !(co_await blobs_.get_store().contains_blob(blob, /*was_durable=*/true)).value_or(true);
  }
  if (is_missing) {
    requested_ids_.erase(BlobKey(blob.id()));
    co_return;
  }
  if (!co_await try_repair()) {
    ++failed_request_count_;
    Backoff backoff(context_.runtime, 1s, context_.options.scrub_start_delay / kRetriesPerStartDelay);
    do {
      co_await backoff.wait();
    } while (!co_await try_repair());
    --failed_request_count_;
  }
  requested_ids_.erase(BlobKey(blob.id()));
}

Task<> BlobScrubber::retry_repairs_if_due() {
  if (context_.runtime.get_time() < retry_time_) co_return;
  const std::vector<proto::BlobReference> blobs = std::exchange(unrepaired_blobs_, {});
  for (const proto::BlobReference& blob : blobs) {
    if (!co_await scrub_blob(blob)) unrepaired_blobs_.push_back(blob);
  }
  retry_time_ = context_.runtime.get_time() + context_.options.scrub_start_delay / kRetriesPerStartDelay;
  const uint64_t repaired_count = blobs.size() - unrepaired_blobs_.size();
  if (repaired_count == 0) co_return;
  progress_.set_damaged_count(progress_.damaged_count() - repaired_count);
  if (progress_.pass_damaged_count() > 0)
    progress_.set_pass_damaged_count(progress_.pass_damaged_count() - repaired_count);
  co_await store_progress();
}

Task<> BlobScrubber::load_progress() {
  if (context_.options.scrub_cursor_interval == 0s) co_return;
  const Result<std::string> content = co_await context_.disks.get_primary().read_state_file(directory_ + kCursorFile);
  if (content && !progress_.ParseFromString(*content)) progress_.Clear();
}

Task<> BlobScrubber::store_progress() {
  if (context_.options.scrub_cursor_interval == 0s) co_return;
  const auto write_progress = [path = directory_ + kCursorFile, content = progress_.SerializeAsString()](
                                  FileSystem& files) { return write_state_file(files, path, content); };
  // The order key keeps the job from recreating a removed directory. A lost cursor only repeats part of a pass.
  std::ignore = co_await context_.disks.get_primary().run_job(DiskQueue::kMetadata, directory_, write_progress);
}

// A metadata member has few of the blobs, so this follows its files instead of the rows. A later pass repeats a
// listing or a repair that fails.
Task<> BlobScrubber::scrub_substitute_copies() {
  const BlobPartitionSet partitions = (co_await blobs_.get_store().list_partitions()).value_or(BlobPartitionSet());
  for (size_t partition = 0; partition < kBlobPartitionCount && !blobs_.is_holder(); ++partition) {
    if (!partitions.test(partition)) continue;
    const Result<std::vector<StoredBlob>> files = co_await blobs_.get_store().list_partition(partition);
    if (!files) continue;
    const BlobSpace space = context_.disks.get_blob_space();
    for (const StoredBlob& file : *files) {
      const std::optional<std::string> row = state_.get_store().get(encode_blob_key(file.name.to_id()));
      if (!row) continue;
      const proto::BlobReference blob = decode_blob_row(*row).value();
      if (!co_await scrub_blob(blob)) request_repair(blob);
      co_await sleep_for(context_.runtime, compute_scrub_duration(blob, space.capacity_bytes - space.available_bytes));
    }
  }
}

Task<> BlobScrubber::run_pass() {
  const ReplicationOptions& options = context_.options;
  Instant cursor_time = context_.runtime.get_time();
  unrepaired_blobs_.clear();
  ++context_.totals->scrub_count;
  const ScopeGuard registration([this] { --context_.totals->scrub_count; });
  if (!blobs_.is_holder()) co_await scrub_substitute_copies();
  for (auto batch = list_blobs(progress_.start_key()); !batch.empty(); batch = list_blobs(progress_.start_key())) {
    const BlobSpace space = context_.disks.get_blob_space();
    for (const proto::BlobReference& blob : batch) {
      const Instant end_time =
          context_.runtime.get_time() + compute_scrub_duration(blob, space.capacity_bytes - space.available_bytes);
      co_await retry_repairs_if_due();
      const Status status = co_await scrub_blob(blob);
      const bool is_intact = status.has_value();
      if (!is_intact) {
        spdlog::error("the scrub cannot repair a blob: {}", describe_error(status.error()));
        if (unrepaired_blobs_.size() < kMaximumRetriedBlobCount) unrepaired_blobs_.push_back(blob);
      }
      progress_.set_start_key(encode_blob_key(blob.id()) + '\0');
      progress_.set_pass_damaged_count(progress_.pass_damaged_count() + (is_intact ? 0 : 1));
      progress_.set_damaged_count(std::max(progress_.damaged_count(), progress_.pass_damaged_count()));
      if (!is_intact || context_.runtime.get_time() - cursor_time >= options.scrub_cursor_interval) {
        cursor_time = context_.runtime.get_time();
        co_await store_progress();
      }
      co_await sleep_for(context_.runtime, std::max<Duration>(end_time - context_.runtime.get_time(), 0s));
    }
  }
  progress_.set_damaged_count(progress_.pass_damaged_count());
  progress_.clear_pass_damaged_count();
  progress_.clear_start_key();
  co_await store_progress();
}

Task<> BlobScrubber::scrub_periodically() {
  co_await load_progress();
  co_await sleep_for(context_.runtime, context_.runtime.add_jitter(context_.options.scrub_start_delay));
  while (true) {
    co_await run_pass();
    sweeper_.request_sweep_if_idle();
    const Instant next_pass_time =
        context_.runtime.get_time() + context_.runtime.add_jitter(context_.options.scrub_interval);
    while (context_.runtime.get_time() < next_pass_time) {
      const Instant wakeup_time = unrepaired_blobs_.empty() ? next_pass_time : std::min(next_pass_time, retry_time_);
      co_await sleep_for(context_.runtime, std::max<Duration>(wakeup_time - context_.runtime.get_time(), 0s));
      co_await retry_repairs_if_due();
    }
  }
}

}  // namespace hlfs
