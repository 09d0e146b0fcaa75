#include "storage/write_ahead_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "common/check.h"
#include "common/event_counter.h"
#include "storage/fixed_layout.h"
#include "storage/log_segments.h"

namespace hlfs {
namespace {

// A batch takes no further record once its payload has this size, which bounds the unused end of a segment.
constexpr size_t kFullBatchBytes = 1 << 20;
constexpr Duration kAllocationRetryDelay = 100ms;

template <class Segments>
uint64_t sum_field(const Segments& segments, size_t LogSegment::* field) {
  uint64_t sum = 0;
  for (const LogSegment& segment : segments) sum += segment.*field;
  return sum;
}

class SegmentedLog final : public WriteAheadLog {
 public:
  SegmentedLog(Runtime& runtime, Disk& disk, LogOptions options, LogState state)
      : runtime_(runtime),
        disk_(disk),
        options_(options),
        state_(std::move(state)),
        last_sequence_(get_durable_sequence()),
        first_retained_sequence_(state_.last_batch.first_retained_sequence),
        write_timer_(runtime) {
    tasks_.spawn(maintain_spare_segments());
  }

  void set_handlers(Handlers handlers) override { handlers_ = std::move(handlers); }

  LogSequence append(std::string_view record) override {
    HLFS_CHECK(record.size() <= kMaximumLogRecordBytes, "record.size()={}", record.size());
    if (pending_batches_.empty() || pending_batches_.back().payload.size() >= kFullBatchBytes) add_pending_batch();
    PendingBatch& batch = pending_batches_.back();
    const size_t previous_size = batch.payload.size();
    append_log_record(batch.payload, record);
    ++batch.header.record_count;
    pending_bytes_ += batch.payload.size() - previous_size;
    return ++last_sequence_;
  }

  void request_sync() override {
    if (pending_batches_.empty()) return;
    is_sync_requested_ = true;
    schedule_write();
  }

  Task<> wait_until_durable(LogSequence sequence) override {
    HLFS_CHECK(sequence <= last_sequence_, "sequence={}, last_sequence={}", sequence, last_sequence_);
    if (!pending_batches_.empty() && sequence >= pending_batches_.front().header.first_sequence) request_sync();
    while (get_durable_sequence() < sequence) co_await became_durable_.wait();
  }

  LogSequence get_last_sequence() const override { return last_sequence_; }
  LogSequence get_durable_sequence() const override {
    return state_.last_batch.first_sequence + state_.last_batch.record_count - 1;
  }

  LogSequence get_sealed_sequence() const override { return state_.last_batch.first_sequence - 1; }

  void request_seal() override {
    if (is_writing_ || state_.last_batch.record_count == 0) return;
    if (pending_batches_.empty()) add_pending_batch();
    request_sync();
  }

  void release_before(LogSequence sequence) override {
    HLFS_CHECK(sequence <= last_sequence_ + 1, "sequence={}, last_sequence={}", sequence, last_sequence_);
    if (sequence <= first_retained_sequence_) return;
    if (pending_batches_.empty()) add_pending_batch();
    pending_batches_.back().header.first_retained_sequence = first_retained_sequence_ = sequence;
    request_sync();
  }

  uint64_t get_retained_bytes() const override { return retained_bytes_; }
  size_t get_pending_bytes() const override { return pending_bytes_; }
  void set_space_low(bool is_low) override {
    is_space_low_ = is_low;
    // One at a time, so that no more are deleted than the disk needs.
    if (!is_low || deletion_token_.use_count() > 1 || get_spare_bytes() <= 3 * options_.maximum_segment_bytes) return;
    delete_segment(std::move(state_.spare_segments.front()));
    state_.spare_segments.erase(state_.spare_segments.begin());
    segments_changed_.notify_all();
  }
  bool is_short_of_space() const override {
    return is_short_of_space_ || (is_space_low_ && state_.retained_segments.size() > 2);
  }
  SyncStatistics get_sync_statistics() const override {
    return {syncs_.finished_count,
            syncs_.total_duration + (is_writing_ ? runtime_.get_time() - write_start_time_ : 0s)};
  }

 private:
  struct PendingBatch {
    LogBatchHeader header;
    std::string payload;
  };

  void add_pending_batch() {
    pending_batches_.push_back({{.log_id = state_.log_id,
                                 .first_sequence = last_sequence_ + 1,
                                 .first_retained_sequence = first_retained_sequence_}});
  }

  void schedule_write() {
    if (!is_sync_requested_ || is_writing_ || write_timer_.is_running()) return;
    write_timer_.start(Duration::zero(), [this] { start_write(); });
  }

  void start_write() {
    const size_t batch_bytes = get_log_batch_bytes(pending_batches_.front().payload.size());
    if (!select_segment(batch_bytes, pending_batches_.front().header.first_sequence)) {
      count_event<"log.waited_for_segment">();
      blocked_batch_bytes_ = batch_bytes;
      segments_changed_.notify_all();
      return;
    }
    PendingBatch batch = std::move(pending_batches_.front());
    pending_batches_.pop_front();
    batch.header.number = state_.last_batch.number + 1;
    is_sync_requested_ = !pending_batches_.empty();
    is_writing_ = true;
    write_start_time_ = runtime_.get_time();
    LogSegment& segment = state_.retained_segments.back();
    tasks_.spawn(write_batch(std::move(batch), segment.file, segment.used_bytes));
    segment.used_bytes += batch_bytes;
    retained_bytes_ += batch_bytes;
  }

  // Makes the last retained segment one with `batch_bytes` free. Returns false if no segment has that space.
  bool select_segment(size_t batch_bytes, LogSequence first_sequence) {
    const auto has_space = [&](const LogSegment& segment) {
      return segment.used_bytes + batch_bytes <= segment.capacity_bytes;
    };
    if (!state_.retained_segments.empty() && has_space(state_.retained_segments.back())) return true;
    const auto spare = std::ranges::find_if(state_.spare_segments, has_space);
    if (spare == state_.spare_segments.end()) return false;
    spare->first_sequence = first_sequence;
    state_.retained_segments.push_back(std::move(*spare));
    state_.spare_segments.erase(spare);
    blocked_batch_bytes_ = 0;
    segments_changed_.notify_all();
    return true;
  }

  Task<> write_batch(PendingBatch batch, std::shared_ptr<File> file, size_t offset) {
    const LogBatchHeader header = batch.header;
    const size_t payload_bytes = batch.payload.size();
    batch.payload.insert(0, view_bytes(seal_log_batch(header, batch.payload)));
    const Status status =
        co_await disk_.write_durably(kLogDirectory, {std::move(file), offset, std::move(batch.payload)});
    if (!status) {
      // `is_writing_` stays set: after a failed sync, a successful one proves nothing.
      count_event<"log.write_failed">();
      if (handlers_.on_failed) handlers_.on_failed(status.error());
      co_return;
    }
    count_event<"log.synced">();
    const bool has_advanced = header.record_count > 0 || state_.last_batch.record_count > 0;
    state_.last_batch = header;
    pending_bytes_ -= payload_bytes;
    syncs_ = {syncs_.finished_count + 1, get_sync_statistics().total_duration};
    is_writing_ = false;
    recycle_released_segments();
    schedule_write();
    became_durable_.notify_all();
    if (has_advanced && handlers_.on_durable) handlers_.on_durable();
  }

  // Only a durable release frees a segment: recovery reports a missing unreleased batch as corruption.
  void recycle_released_segments() {
    std::deque<LogSegment>& retained = state_.retained_segments;
    while (retained.size() > 1 && retained[1].first_sequence <= state_.last_batch.first_retained_sequence) {
      LogSegment segment = std::move(retained.front());
      retained.pop_front();
      retained_bytes_ -= std::exchange(segment.used_bytes, 0);
      if (get_spare_bytes() < options_.maximum_spare_bytes) {
        count_event<"log.segment_recycled">();
        state_.spare_segments.push_back(std::move(segment));
        segments_changed_.notify_all();
      } else {
        delete_segment(std::move(segment));
      }
    }
  }

  // The job closes the file, because that is what frees its blocks. A file that remains is a spare after a restart.
  void delete_segment(LogSegment segment) {
    disk_.submit_job(
        DiskQueue::kMetadata, kLogManifestPath,
        [segment = std::move(segment)](FileSystem& files) {
          if (remove_log_segment(files, segment.file_number)) count_event<"log.segment_deleted">();
        },
        [token = deletion_token_] {});
  }

  uint64_t get_spare_bytes() const { return sum_field(state_.spare_segments, &LogSegment::capacity_bytes); }

  bool needs_spare_segment() const {
    const uint64_t target_bytes =
        std::clamp<uint64_t>(retained_bytes_, options_.minimum_segment_bytes, 2 * options_.maximum_segment_bytes);
    const auto fits_blocked_batch = [&](const LogSegment& spare) {
      return spare.capacity_bytes >= blocked_batch_bytes_;
    };
    return get_spare_bytes() < target_bytes || std::ranges::none_of(state_.spare_segments, fits_blocked_batch);
  }

  size_t choose_segment_bytes() const {
    const size_t preferred_bytes = is_short_of_space_ ? 0 : retained_bytes_;
    return std::max(blocked_batch_bytes_,
                    std::clamp(preferred_bytes, options_.minimum_segment_bytes, options_.maximum_segment_bytes));
  }

  Task<> maintain_spare_segments() {
    while (true) {
      while (!needs_spare_segment()) {
        is_short_of_space_ = false;
        co_await segments_changed_.wait();
      }
      const uint64_t file_number = state_.last_file_number + 1;
      const auto create_segment = [file_number, size = choose_segment_bytes()](FileSystem& files) {
        return create_log_segment(files, file_number, size);
      };
      auto segment = co_await disk_.run_job(DiskQueue::kMetadata, kLogManifestPath, create_segment);
      if (segment) {
        state_.last_file_number = file_number;
        state_.spare_segments.push_back(std::move(*segment));
        schedule_write();
        continue;
      }
      count_event<"log.allocation_failed">();
      if (!is_short_of_space_) spdlog::warn("cannot create a log segment: {}", describe_error(segment.error()));
      is_short_of_space_ = true;
      co_await sleep_for(runtime_, kAllocationRetryDelay);
    }
  }

  Runtime& runtime_;
  Disk& disk_;
  const LogOptions options_;
  Handlers handlers_;
  LogState state_;
  LogSequence last_sequence_;
  LogSequence first_retained_sequence_;
  uint64_t retained_bytes_ = sum_field(state_.retained_segments, &LogSegment::used_bytes);
  std::deque<PendingBatch> pending_batches_;
  size_t pending_bytes_ = 0;
  size_t blocked_batch_bytes_ = 0;  // The size of the batch that waits for a segment, or 0.
  bool is_sync_requested_ = false;
  bool is_writing_ = false;
  bool is_short_of_space_ = false;
  bool is_space_low_ = false;
  const std::shared_ptr<int> deletion_token_ = std::make_shared<int>();  // Each running deletion shares it.
  Instant write_start_time_;
  SyncStatistics syncs_;
  Notifier became_durable_;
  Notifier segments_changed_;
  Timer write_timer_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<std::unique_ptr<WriteAheadLog>>> WriteAheadLog::open(Runtime& runtime, Disk& disk, RecordVisitor visitor,
                                                                 LogOptions options) {
  HLFS_CO_TRY_ASSIGN(LogState state, co_await recover_log(disk, runtime.generate_random(), visitor));
  co_return std::make_unique<SegmentedLog>(runtime, disk, options, std::move(state));
}

}  // namespace hlfs
