// The encoding of the write-ahead log. A segment is a file of batches; a batch is what one sync writes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/file_system.h"
#include "storage/write_ahead_log.h"

namespace hlfs {

// Starts at a block boundary, so that a torn write never damages an earlier batch.
struct LogBatchHeader {
  uint64_t log_id = 0;  // Random and never sent anywhere, so that no record content can imitate a header.
  uint64_t number = 0;  // Consecutive from 1.
  LogSequence first_sequence = 0;
  LogSequence first_retained_sequence = 0;
  uint32_t record_count = 0;
  uint32_t payload_bytes = 0;
  uint32_t payload_checksum = 0;
  uint32_t header_checksum = 0;
};

struct LogBatchLocation {
  LogBatchHeader header;
  size_t offset = 0;
  bool is_intact = false;  // False: only the header is valid.
};

constexpr size_t get_log_batch_bytes(size_t payload_bytes) {
  return round_up_to_block(sizeof(LogBatchHeader) + payload_bytes);
}

void append_log_record(std::string& payload, std::string_view record);
// Removes the first record from `payload` and returns it. Returns nullopt if `payload` has no complete record.
std::optional<std::string_view> take_log_record(std::string_view& payload);

// Returns `header` with the size of `payload` and both checksums.
LogBatchHeader seal_log_batch(LogBatchHeader header, std::string_view payload);
// Returns the batch at the start of `bytes`, or nullopt if no valid header of the log `log_id` is there.
std::optional<LogBatchLocation> parse_log_batch(std::string_view bytes, uint64_t log_id);
// Returns every batch in `segment`, including those left from an earlier use of the file.
std::vector<LogBatchLocation> find_log_batches(std::string_view segment, uint64_t log_id);

}  // namespace hlfs
