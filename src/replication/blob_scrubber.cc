#include "replication/blob_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/event_counter.h"
#include "replication/blob_rows.h"

namespace hlfs {
namespace {

// Limits the time that a pass takes from the protocol thread.
constexpr size_t kRowsPerStep = 64;
constexpr Duration kSweepStepDelay = 5ms;
// What a small blob counts against the scrub's rate.
constexpr uint32_t kMinimumScrubBytes = 64 << 10;
constexpr const char* kCursorFile = "/scrub_cursor";

}  // namespace

BlobScrubber::BlobScrubber(const ReplicaContext& context, ShardId shard, const StateMachine& state, ReplicaBlobs& blobs)
    : context_(context), directory_(get_replica_directory(shard)), state_(state), blobs_(blobs) {
  scrub_task_.spawn(scrub_periodically());
}

void BlobScrubber::start_sweep() {
  are_sweeps_suspended_ = false;
  sweep_task_.cancel_all();
  sweep_task_.spawn(sweep_files());
}

void BlobScrubber::suspend_sweeps() {
  are_sweeps_suspended_ = true;
  sweep_task_.cancel_all();
}

Task<> BlobScrubber::sweep_files() {
  size_t file_count = 0;
  for (size_t partition = 0; partition < BlobStore::kPartitionCount; ++partition) {
    Backoff backoff(context_.runtime, 1s, 1min);
    Result<std::vector<proto::BlobId>> ids;
    while (!(ids = co_await blobs_.get_store().list_partition(partition))) {
      spdlog::warn("cannot list blobs: {}", describe_error(ids.error()));
      co_await backoff.wait();
    }
    for (const proto::BlobId& id : *ids) {
      if (++file_count % kRowsPerStep == 0) co_await sleep_for(context_.runtime, kSweepStepDelay);
      blobs_.track_file(id);
    }
  }
}

std::vector<proto::BlobReference> BlobScrubber::list_blobs(const std::string& start_key) const {
  std::vector<proto::BlobReference> blobs;
  state_.get_store().scan(std::max<std::string_view>(start_key, kBlobRowsBegin), kBlobRowsEnd,
                          [&](std::string_view /*key*/, std::string_view value) {
                            blobs.push_back(decode_blob_row(value).value());
                            return blobs.size() < kRowsPerStep;
                          });
  return blobs;
}

Task<bool> BlobScrubber::scrub_blob(proto::BlobReference blob) {
  const Result<uint32_t> size = co_await blobs_.get_store().verify_blob(blob.id());
  if (size == blob.size() || !state_.has_blob_row(blob.id())) co_return true;
  count_event<"replication.scrub_found_damage">();
  const Result<Buffer> content = co_await blobs_.repair_blob(blob);
  if (content || has_error(content, ErrorCode::kNotFound)) co_return true;
  spdlog::error("the scrub cannot repair a blob: {}", describe_error(content.error()));
  co_return false;
}

Task<> BlobScrubber::load_progress() {
  if (context_.options.scrub_cursor_interval == 0s) co_return;
  const Result<std::string> content = co_await context_.disk.read_state_file(directory_ + kCursorFile);
  if (content && !progress_.ParseFromString(*content)) progress_.Clear();
}

Task<> BlobScrubber::store_progress() {
  if (context_.options.scrub_cursor_interval == 0s) co_return;
  const auto write_progress = [path = directory_ + kCursorFile, content = progress_.SerializeAsString()](
                                  FileSystem& files) { return write_state_file(files, path, content); };
  // The order key keeps the job from recreating a removed directory. A lost cursor only repeats part of a pass.
  std::ignore = co_await context_.disk.run_job(DiskQueue::kMetadata, directory_, write_progress);
}

Task<> BlobScrubber::run_pass() {
  const ReplicationOptions& options = context_.options;
  Instant cursor_time = context_.runtime.get_time();
  for (auto batch = list_blobs(progress_.start_key()); !batch.empty(); batch = list_blobs(progress_.start_key())) {
    for (const proto::BlobReference& blob : batch) {
      const bool is_intact = co_await scrub_blob(blob);
      progress_.set_start_key(encode_blob_key(blob.id()) + '\0');
      progress_.set_pass_damaged_count(progress_.pass_damaged_count() + (is_intact ? 0 : 1));
      progress_.set_damaged_count(std::max(progress_.damaged_count(), progress_.pass_damaged_count()));
      if (!is_intact || context_.runtime.get_time() - cursor_time >= options.scrub_cursor_interval) {
        cursor_time = context_.runtime.get_time();
        co_await store_progress();
      }
      const auto bytes = static_cast<int64_t>(std::max(blob.size(), kMinimumScrubBytes));
      co_await sleep_for(context_.runtime, Duration(1s) * bytes / static_cast<int64_t>(options.scrub_bytes_per_second));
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
    if (!are_sweeps_suspended_ && sweep_task_.empty()) start_sweep();
    co_await sleep_for(context_.runtime, context_.runtime.add_jitter(context_.options.scrub_interval));
    std::ignore = co_await blobs_.get_store().remove_abandoned_files();  // The next pass repeats a failed removal.
  }
}

}  // namespace hlfs
