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

}  // namespace

BlobScrubber::BlobScrubber(const ReplicaContext& context, const StateMachine& state, ReplicaBlobs& blobs)
    : context_(context), state_(state), blobs_(blobs) {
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
  state_.get_store().scan(start_key, kBlobRowsEnd, [&](std::string_view /*key*/, std::string_view value) {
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

Task<> BlobScrubber::scrub_periodically() {
  const ReplicationOptions& options = context_.options;
  while (true) {
    co_await sleep_for(context_.runtime, context_.runtime.add_jitter(options.scrub_interval));
    uint64_t damaged_count = 0;
    for (auto batch = list_blobs(std::string(kBlobRowsBegin)); !batch.empty();
         batch = list_blobs(encode_blob_key(batch.back().id()) + '\0')) {
      for (const proto::BlobReference& blob : batch) {
        if (!co_await scrub_blob(blob)) damaged_count_ = std::max(damaged_count_, ++damaged_count);
        const auto bytes = static_cast<int64_t>(std::max(blob.size(), kMinimumScrubBytes));
        co_await sleep_for(context_.runtime,
                           Duration(1s) * bytes / static_cast<int64_t>(options.scrub_bytes_per_second));
      }
    }
    damaged_count_ = damaged_count;
    if (!are_sweeps_suspended_ && sweep_task_.empty()) start_sweep();
  }
}

}  // namespace hlfs
