#include "replication/snapshot_chunk.h"

#include <boost/endian/conversion.hpp>
#include <optional>

#include "common/checksum.h"
#include "replication/blob_rows.h"
#include "replication/leadership.h"
#include "replication/state_machine.h"

namespace hlfs {
namespace {

constexpr size_t kChecksumBytes = 4;

bool is_valid_row(const proto::RowWrite& row) {
  // The state row travels in the chunk's header.
  if (!row.has_value() || row.key() < kBlobRowsBegin || row.key() >= kRowsEnd) return false;
  if (row.key() >= kBlobRowsEnd) return true;
  const std::optional<proto::BlobReference> blob = decode_blob_row(row.value());
  return blob && blob->size() <= kMaximumBlobBytes && encode_blob_key(blob->id()) == row.key();
}

}  // namespace

std::string encode_snapshot_chunk(const proto::SnapshotChunk& chunk) {
  std::string bytes = chunk.SerializeAsString();
  unsigned char checksum[kChecksumBytes];
  boost::endian::store_little_u32(checksum, compute_crc32c(bytes));
  bytes.append(std::begin(checksum), std::end(checksum));
  return bytes;
}

Result<proto::SnapshotChunk> decode_snapshot_chunk(std::string_view bytes, std::string_view start_key) {
  if (bytes.size() < kChecksumBytes) {
    return make_error(ErrorCode::kCorruption, "a snapshot chunk of {} bytes has no checksum", bytes.size());
  }
  const std::string_view body = bytes.substr(0, bytes.size() - kChecksumBytes);
  const auto* checksum = reinterpret_cast<const unsigned char*>(bytes.data() + body.size());
  proto::SnapshotChunk chunk;
  if (boost::endian::load_little_u32(checksum) != compute_crc32c(body) ||
      !chunk.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error(ErrorCode::kCorruption, "a snapshot chunk has a wrong checksum or is malformed");
  }
  if (chunk.state().format_version() != kReplicaFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "the snapshot has format version {}, expected {}",
                      chunk.state().format_version(), kReplicaFormatVersion);
  }
  if (chunk.rows().empty() && !chunk.is_last()) {
    return make_error(ErrorCode::kCorruption, "a snapshot chunk before the last has no rows");
  }
  for (int index = 0; index < chunk.rows_size(); ++index) {
    const proto::RowWrite& row = chunk.rows(index);
    const bool is_ordered = index == 0 ? row.key() >= start_key : row.key() > chunk.rows(index - 1).key();
    if (!is_ordered || !is_valid_row(row)) {
      return make_error(ErrorCode::kCorruption, "row {} of a snapshot chunk is invalid or out of order", index);
    }
  }
  return chunk;
}

}  // namespace hlfs
