#include "storage/log_format.h"

#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

bool is_header_valid(const LogBatchHeader& header) {
  return header.header_checksum == compute_header_checksum(header) && header.number > 0 && header.first_sequence > 0 &&
         header.first_retained_sequence <= header.first_sequence + header.record_count;
}

bool is_payload_intact(const LogBatchHeader& header, std::string_view payload) {
  if (payload.size() != header.payload_bytes || compute_crc32c(payload) != header.payload_checksum) return false;
  size_t record_count = 0;
  while (take_log_record(payload)) ++record_count;
  return payload.empty() && record_count == header.record_count;
}

}  // namespace

void append_log_record(std::string& payload, std::string_view record) {
  payload += view_bytes(static_cast<uint32_t>(record.size()));
  payload += record;
}

std::optional<std::string_view> take_log_record(std::string_view& payload) {
  const auto size = parse_fixed<uint32_t>(payload);
  if (!size || payload.size() - sizeof(uint32_t) < *size) return std::nullopt;
  const std::string_view record = payload.substr(sizeof(uint32_t), *size);
  payload.remove_prefix(sizeof(uint32_t) + *size);
  return record;
}

LogBatchHeader seal_log_batch(LogBatchHeader header, std::string_view payload) {
  header.payload_bytes = payload.size();
  header.payload_checksum = compute_crc32c(payload);
  header.header_checksum = compute_header_checksum(header);
  return header;
}

std::optional<LogBatchLocation> parse_log_batch(std::string_view bytes, uint64_t log_id) {
  const auto header = parse_fixed<LogBatchHeader>(bytes);
  if (!header || header->log_id != log_id || !is_header_valid(*header)) return std::nullopt;
  const std::string_view payload = bytes.substr(sizeof(LogBatchHeader), header->payload_bytes);
  return LogBatchLocation{.header = *header, .is_intact = is_payload_intact(*header, payload)};
}

std::vector<LogBatchLocation> find_log_batches(std::string_view segment, uint64_t log_id) {
  std::vector<LogBatchLocation> batches;
  for (size_t offset = 0; offset < segment.size();) {
    std::optional<LogBatchLocation> batch = parse_log_batch(segment.substr(offset), log_id);
    if (batch) {
      batch->offset = offset;
      batches.push_back(*batch);
    }
    offset += batch && batch->is_intact ? get_log_batch_bytes(batch->header.payload_bytes) : kDiskBlockBytes;
  }
  return batches;
}

}  // namespace hlfs
