// Recovers a write-ahead log from arbitrary files. The input describes batches with valid checksums, their positions
// and later damage, because random bytes alone never pass a header checksum.
#include <fuzzer/FuzzedDataProvider.h>

#include <array>

#include "common/check.h"
#include "simulator/simulated_drive.h"
#include "simulator/simulator.h"
#include "storage/fixed_layout.h"
#include "storage/log_format.h"
#include "storage/log_segments.h"
#include "storage/write_ahead_log.h"

namespace hlfs {
namespace {

constexpr uint64_t kLogId = 42;
constexpr size_t kSegmentCount = 3;
constexpr size_t kSegmentBytes = 4 * kDiskBlockBytes;

using Segments = std::array<std::string, kSegmentCount>;
using Records = std::vector<std::pair<LogSequence, std::string>>;

// Returns the successor of `previous`, or by the choice of `input` a batch that contradicts it.
std::string generate_batch(FuzzedDataProvider& input, LogBatchHeader& previous) {
  LogBatchHeader header = previous;
  ++header.number;
  header.first_sequence += header.record_count;
  header.first_retained_sequence += input.ConsumeIntegralInRange(0, 2);
  header.record_count = input.ConsumeIntegralInRange(0, 3);
  std::string payload;
  for (uint32_t index = 0; index < header.record_count; ++index) {
    append_log_record(payload, std::string(input.ConsumeIntegralInRange(0, 3000), 'x'));
  }
  for (uint64_t* counter : {&header.number, &header.first_sequence, &header.first_retained_sequence}) {
    if (input.ConsumeBool()) *counter = input.ConsumeIntegral<uint8_t>();
  }
  if (input.ConsumeBool()) payload += input.ConsumeRandomLengthString(16);
  previous = seal_log_batch(header, payload);
  return std::string(view_bytes(previous)) + payload;
}

Segments generate_segments(FuzzedDataProvider& input) {
  Segments segments;
  LogBatchHeader previous{.log_id = kLogId, .first_sequence = 1, .first_retained_sequence = 1};
  for (int index = 0; index < 12 && input.remaining_bytes() > 0; ++index) {
    std::string& segment = segments[input.ConsumeIntegralInRange<size_t>(0, kSegmentCount - 1)];
    segment += generate_batch(input, previous);
    segment.resize(std::min(round_up_to_block(segment.size()), kSegmentBytes));
    if (input.ConsumeBool()) segment[input.ConsumeIntegralInRange<size_t>(0, segment.size() - 1)] ^= 1;
  }
  return segments;
}

Status write_segments(FileSystem& files, const Segments& segments) {
  HLFS_TRY(write_state_file(files, "log/identity", view_bytes(std::array<uint64_t, 2>{1, kLogId})));
  for (size_t index = 0; index < segments.size(); ++index) {
    HLFS_TRY_ASSIGN(const auto file, files.open_file(get_log_segment_path(index + 1), OpenMode::kCreateOrTruncate));
    HLFS_TRY(file->write(0, std::array{std::string_view(segments[index])}));
  }
  return {};
}

// Recovery either reports corruption, or yields consecutive records that a further append and restart preserve.
void check_recovery(const Segments& segments) {
  Simulator simulator(1);
  SimulatedDrive drive(1);
  const auto disk = drive.open_disk(simulator);
  const auto write_files = [&](FileSystem& files) { return write_segments(files, segments); };
  HLFS_CHECK(simulator.run_task(disk->run_job(DiskQueue::kLog, kLogDirectory, write_files)));
  const auto open_log = [&](Records& records) {
    const auto collect_record = [&](LogSequence sequence, std::string_view record) {
      HLFS_CHECK(records.empty() || records.back().first + 1 == sequence);
      records.emplace_back(sequence, record);
    };
    return simulator.run_task(WriteAheadLog::open(simulator, *disk, collect_record, {kSegmentBytes, kSegmentBytes}));
  };

  Records expected;
  auto log = open_log(expected);
  if (has_error(log, ErrorCode::kCorruption)) return;
  expected.emplace_back(log.value()->append("appended"), "appended");
  simulator.run_task(log.value()->wait_until_durable(expected.back().first));
  log->reset();
  Records replayed;
  HLFS_CHECK(open_log(replayed) && replayed == expected);
}

}  // namespace
}  // namespace hlfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  hlfs::check_recovery(hlfs::generate_segments(input));
  return 0;
}
