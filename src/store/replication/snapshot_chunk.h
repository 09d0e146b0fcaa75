// The wire format of a part of a snapshot.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "proto/replication.pb.h"

namespace hlfs {

// Returns the serialized chunk, followed by its CRC32C in little-endian order.
std::string encode_snapshot_chunk(const proto::SnapshotChunk& chunk);

// Fails with kUnknownVersion or kCorruption unless the checksum matches, the rows have values and valid keys that
// ascend from `start_key`, every blob row names its own key, and a chunk without rows is the last.
Result<proto::SnapshotChunk> decode_snapshot_chunk(std::string_view bytes, std::string_view start_key);

}  // namespace hlfs
