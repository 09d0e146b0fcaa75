// Feeds arbitrary bytes to the snapshot parser, as they are and with a valid checksum.
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/check.h"
#include "common/checksum.h"
#include "replication/blob_rows.h"
#include "replication/snapshot_chunk.h"

namespace hlfs {
namespace {

// Asserts what the receiver of a snapshot relies on.
void check_chunk(const std::string& bytes) {
  const Result<proto::SnapshotChunk> chunk = decode_snapshot_chunk(bytes, "");
  if (!chunk) return;
  HLFS_CHECK(chunk->is_last() || !chunk->rows().empty());
  std::string previous_key = "\x01";
  for (const proto::RowWrite& row : chunk->rows()) {
    HLFS_CHECK(row.key() > previous_key && row.key() < "\xff" && row.has_value());
    HLFS_CHECK(row.key() >= kBlobRowsEnd || decode_blob_row(row.value()));
    previous_key = row.key();
  }
  HLFS_CHECK(decode_snapshot_chunk(encode_snapshot_chunk(*chunk), ""));
}

std::string append_checksum(std::string body) {
  const uint32_t checksum = compute_crc32c(body);
  for (int shift = 0; shift < 32; shift += 8) body.push_back(static_cast<char>(checksum >> shift));
  return body;
}

}  // namespace
}  // namespace hlfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;
  const std::string input(data, data + size);
  hlfs::check_chunk(input);
  // Concatenated messages merge, so the input extends or overrides a valid header.
  hlfs::proto::SnapshotChunk header;
  header.mutable_state()->set_format_version(1);
  hlfs::check_chunk(hlfs::append_checksum(header.SerializeAsString() + input));
  return 0;
}
