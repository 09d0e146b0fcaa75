#include "storage/log_segments.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <set>
#include <span>

#include "common/event_counter.h"
#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

constexpr uint64_t kLogFormatVersion = 1;
constexpr const char* kIdentityPath = "log/identity";
constexpr size_t kZeroFillBytes = 512 << 10;

struct LogIdentity {
  uint64_t version;
  uint64_t log_id;
};

struct ManifestEntry {
  uint32_t file_number;
  uint32_t block_count;  // 0 if it is unknown.
};
// The block count of each segment that must exist, by file number.
using LogManifest = std::map<uint64_t, uint64_t>;

struct IndexedBatch {
  LogBatchLocation location;
  uint64_t file_number;
};

// What a scan of every file finds.
struct LogScan {
  uint64_t log_id = 0;
  std::map<uint64_t, LogSegment> segments_by_number;
  std::map<uint64_t, IndexedBatch> intact_batches_by_number;
  uint64_t highest_header_number = 0;
};

// Consecutive retained batches in one file.
struct BatchRun {
  LogSegment segment;
  size_t begin_offset = 0;
};

struct ReplayPlan {
  LogState state;  // Without the retained segments.
  std::deque<BatchRun> runs;
};

std::optional<uint64_t> parse_segment_name(const std::string& name) {
  uint64_t file_number = 0;
  std::from_chars(name.data(), name.data() + name.size(), file_number);
  if (get_log_segment_path(file_number) != fmt::format("{}/{}", kLogDirectory, name)) return std::nullopt;
  return file_number;
}

Result<std::set<uint64_t>> list_segment_numbers(FileSystem& files) {
  HLFS_TRY_ASSIGN(const auto names, list_directory_if_exists(files, kLogDirectory));
  std::set<uint64_t> file_numbers;
  for (const std::string& name : names) {
    if (const std::optional<uint64_t> file_number = parse_segment_name(name)) file_numbers.insert(*file_number);
  }
  return file_numbers;
}

// The manifest holds no data, so a damaged one counts as empty. A log of data format 1 has none.
Result<LogManifest> read_manifest(FileSystem& files) {
  Result<std::string> content = read_state_file(files, kLogManifestPath);
  if (has_error(content, ErrorCode::kNotFound) || has_error(content, ErrorCode::kCorruption)) content.emplace();
  HLFS_TRY(content);
  LogManifest manifest;
  for (std::string_view bytes = *content; const auto entry = parse_fixed<ManifestEntry>(bytes);
       bytes.remove_prefix(sizeof(ManifestEntry))) {
    manifest.emplace(entry->file_number, entry->block_count);
  }
  return manifest;
}

Status write_manifest(FileSystem& files, const LogManifest& manifest) {
  std::string content;
  for (const auto& [file_number, block_count] : manifest) {
    content += view_bytes(ManifestEntry{static_cast<uint32_t>(file_number), static_cast<uint32_t>(block_count)});
  }
  return write_state_file(files, kLogManifestPath, content);
}

Result<uint64_t> load_log_id(FileSystem& files, uint64_t new_log_id) {
  Result<std::string> content = read_state_file(files, kIdentityPath);
  if (has_error(content, ErrorCode::kNotFound)) {
    HLFS_TRY_ASSIGN(const auto file_numbers, list_segment_numbers(files));
    if (!file_numbers.empty()) return make_error(ErrorCode::kCorruption, "{} is missing", kIdentityPath);
    HLFS_TRY(write_state_file(files, kIdentityPath, view_bytes(LogIdentity{kLogFormatVersion, new_log_id})));
    return new_log_id;
  }
  if (!content) return Failure(content.error());
  const LogIdentity identity = parse_fixed<LogIdentity>(*content).value_or(LogIdentity{});
  if (identity.version != kLogFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "{}: log format version {}, expected {}", kIdentityPath,
                      identity.version, kLogFormatVersion);
  }
  return identity.log_id;
}

Status scan_segment(FileSystem& files, uint64_t file_number, LogScan& scan) {
  LogSegment segment{.file_number = file_number};
  HLFS_TRY_ASSIGN(segment.file, files.open_file(get_log_segment_path(file_number), OpenMode::kWriteLog));
  // A process that crashed before its sync has left a batch that is readable but not durable.
  HLFS_TRY(segment.file->sync());
  HLFS_TRY_ASSIGN(const uint64_t size, segment.file->get_size());
  segment.capacity_bytes = size - size % kDiskBlockBytes;
  HLFS_TRY_ASSIGN(const Buffer content, segment.file->read(0, segment.capacity_bytes));
  for (const LogBatchLocation& batch : find_log_batches(content.get_view(), scan.log_id)) {
    scan.highest_header_number = std::max(scan.highest_header_number, batch.header.number);
    if (batch.is_intact &&
        !scan.intact_batches_by_number.try_emplace(batch.header.number, IndexedBatch{batch, file_number}).second) {
      return make_error(ErrorCode::kCorruption, "write-ahead log: batch {} exists twice", batch.header.number);
    }
  }
  scan.segments_by_number[file_number] = std::move(segment);
  return {};
}

Result<LogScan> scan_log(FileSystem& files, uint64_t new_log_id) {
  LogScan scan;
  HLFS_TRY_ASSIGN(scan.log_id, load_log_id(files, new_log_id));
  HLFS_TRY_ASSIGN(const auto file_numbers, list_segment_numbers(files));
  HLFS_TRY_ASSIGN(const LogManifest manifest, read_manifest(files));
  for (const auto& [file_number, block_count] : manifest) {
    if (file_numbers.contains(file_number)) continue;
    return make_error(ErrorCode::kCorruption, "{} is missing", get_log_segment_path(file_number));
  }
  LogManifest found_segments;
  for (const uint64_t file_number : file_numbers) {
    HLFS_TRY(scan_segment(files, file_number, scan));
    found_segments.emplace(file_number, scan.segments_by_number.at(file_number).capacity_bytes / kDiskBlockBytes);
  }
  for (const auto& [file_number, block_count] : manifest) {
    if (found_segments.at(file_number) >= block_count) continue;
    return make_error(ErrorCode::kCorruption, "{} is truncated: it has {} of {} blocks",
                      get_log_segment_path(file_number), found_segments.at(file_number), block_count);
  }
  if (found_segments != manifest) {
    // The other files become spare segments. A full disk must not prevent the start.
    if (const Status status = write_manifest(files, found_segments); !has_error(status, ErrorCode::kNoSpace))
      HLFS_TRY(status);
  }
  return scan;
}

Failure make_damaged_batch_error(uint64_t number) {
  count_event<"log.corruption_detected">();
  return make_error(ErrorCode::kCorruption, "write-ahead log: batch {} is damaged and is not the last one", number);
}

// Walks from the newest batch back to the one with the first retained record, and moves their segments to `plan`.
Status collect_runs(LogScan& scan, ReplayPlan& plan) {
  const LogBatchHeader& last_batch = plan.state.last_batch;
  LogSequence end_sequence = last_batch.first_sequence + last_batch.record_count;
  for (uint64_t number = last_batch.number;; --number) {
    const auto found = scan.intact_batches_by_number.find(number);
    if (found == scan.intact_batches_by_number.end()) return make_damaged_batch_error(number);
    const auto& [batch, file_number] = found->second;
    if (batch.header.first_sequence + batch.header.record_count != end_sequence) {
      return make_damaged_batch_error(number);
    }
    const size_t end_offset = batch.offset + get_log_batch_bytes(batch.header.payload_bytes);
    if (auto segment = scan.segments_by_number.extract(file_number)) {
      segment.mapped().used_bytes = end_offset;
      plan.runs.push_front({std::move(segment.mapped()), end_offset});
    }
    BatchRun& run = plan.runs.front();
    if (run.segment.file_number != file_number || run.begin_offset != end_offset) {
      return make_damaged_batch_error(number);
    }
    run.begin_offset = batch.offset;
    run.segment.first_sequence = end_sequence = batch.header.first_sequence;
    if (end_sequence <= last_batch.first_retained_sequence) return {};
  }
}

Result<ReplayPlan> plan_replay(LogScan scan) {
  ReplayPlan plan{.state = {.log_id = scan.log_id}};
  if (!scan.segments_by_number.empty()) plan.state.last_file_number = scan.segments_by_number.rbegin()->first;
  if (!scan.intact_batches_by_number.empty()) {
    plan.state.last_batch = scan.intact_batches_by_number.rbegin()->second.location.header;
    HLFS_TRY(collect_runs(scan, plan));
  }
  // A batch is written only after its predecessor is durable, so only one batch can be torn.
  const uint64_t next_number = plan.state.last_batch.number + 1;
  if (scan.highest_header_number > next_number) return make_damaged_batch_error(next_number);
  if (scan.highest_header_number == next_number) count_event<"log.torn_tail_dropped">();
  for (auto& [file_number, segment] : scan.segments_by_number) plan.state.spare_segments.push_back(std::move(segment));
  return plan;
}

Status replay_batches(std::string_view bytes, const LogState& state, const WriteAheadLog::RecordVisitor& visitor) {
  while (!bytes.empty()) {
    const std::optional<LogBatchLocation> batch = parse_log_batch(bytes, state.log_id);
    if (!batch || !batch->is_intact) {
      return make_error(ErrorCode::kCorruption, "write-ahead log: a batch changed between two reads");
    }
    std::string_view payload = bytes.substr(sizeof(LogBatchHeader), batch->header.payload_bytes);
    for (LogSequence sequence = batch->header.first_sequence; const auto record = take_log_record(payload);
         ++sequence) {
      if (sequence >= state.last_batch.first_retained_sequence) visitor(sequence, *record);
    }
    bytes.remove_prefix(std::min(bytes.size(), get_log_batch_bytes(batch->header.payload_bytes)));
  }
  return {};
}

Status fill_with_zeros(File& file, size_t size) {
  const std::string zeros(std::min(size, kZeroFillBytes), '\0');
  for (size_t offset = 0; offset < size; offset += zeros.size()) {
    HLFS_TRY(file.write(offset, std::array{std::string_view(zeros).substr(0, size - offset)}));
  }
  return file.sync();
}

Status create_zeroed_file(FileSystem& files, const std::string& path, size_t size) {
  HLFS_TRY_ASSIGN(const auto file, files.open_file(path, OpenMode::kCreateOrTruncate));
  if (Status status = fill_with_zeros(*file, size); !status) {
    HLFS_TRY(files.remove_path(path));
    return status;
  }
  return files.sync_directory(kLogDirectory);
}

}  // namespace

std::string get_log_segment_path(uint64_t file_number) {
  return fmt::format("{}/{:06}.segment", kLogDirectory, file_number);
}

Result<LogSegment> create_log_segment(FileSystem& files, uint64_t file_number, size_t capacity_bytes) {
  const std::string path = get_log_segment_path(file_number);
  HLFS_TRY_ASSIGN(LogManifest manifest, read_manifest(files));
  // A failed attempt may have listed the file, which must exist from then on.
  if (manifest.emplace(file_number, capacity_bytes / kDiskBlockBytes).second) {
    HLFS_TRY(create_zeroed_file(files, path, capacity_bytes));
  }
  HLFS_TRY(write_manifest(files, manifest));
  LogSegment segment{.file_number = file_number};
  HLFS_TRY_ASSIGN(segment.file, files.open_file(path, OpenMode::kWriteLog));
  HLFS_TRY_ASSIGN(segment.capacity_bytes, segment.file->get_size());
  return segment;
}

Status remove_log_segment(FileSystem& files, uint64_t file_number) {
  HLFS_TRY_ASSIGN(LogManifest manifest, read_manifest(files));
  manifest.erase(file_number);
  HLFS_TRY(write_manifest(files, manifest));
  return files.remove_path(get_log_segment_path(file_number));
}

Status remove_spare_log_segment(FileSystem& files) {
  HLFS_TRY_ASSIGN(const auto file_numbers, list_segment_numbers(files));
  if (file_numbers.empty()) return {};
  HLFS_TRY_ASSIGN(const ReplayPlan plan, scan_log(files, /*new_log_id=*/0).and_then(plan_replay));
  if (plan.state.spare_segments.empty()) return {};
  // There is no space for a new manifest yet. The scan has checked this one, and the next scan writes it again.
  HLFS_TRY(remove_durably(files, kLogManifestPath));
  return remove_durably(files, get_log_segment_path(plan.state.spare_segments.back().file_number));
}

Task<Result<LogState>> recover_log(Disk& disk, uint64_t new_log_id, const WriteAheadLog::RecordVisitor& visitor) {
  const auto scan_and_plan = [new_log_id](FileSystem& files) {
    return scan_log(files, new_log_id).and_then(plan_replay);
  };
  HLFS_CO_TRY_ASSIGN(ReplayPlan plan, co_await disk.run_job(DiskQueue::kLog, kLogDirectory, scan_and_plan));
  for (const BatchRun& run : plan.runs) {
    const auto read_run = [run](FileSystem&) {
      return run.segment.file->read(run.begin_offset, run.segment.used_bytes - run.begin_offset);
    };
    HLFS_CO_TRY_ASSIGN(const Buffer bytes, co_await disk.run_job(DiskQueue::kLog, kLogDirectory, read_run));
    HLFS_CO_TRY(replay_batches(bytes.get_view(), plan.state, visitor));
    plan.state.retained_segments.push_back(run.segment);
  }
  co_return std::move(plan.state);
}

bool is_log_file_name(const std::string& name) {
  const std::string path = fmt::format("{}/{}", kLogDirectory, name);
  const auto is_state_file = [&](const std::string& state_path) {
    return path == state_path || path == state_path + ".new";
  };
  return is_state_file(kIdentityPath) || is_state_file(kLogManifestPath) || parse_segment_name(name);
}

}  // namespace hlfs
