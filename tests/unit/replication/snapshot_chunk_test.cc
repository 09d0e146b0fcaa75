#include "replication/snapshot_chunk.h"

#include "replication/state_machine.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

proto::SnapshotChunk make_chunk(const std::vector<std::string>& keys) {
  proto::SnapshotChunk chunk;
  chunk.mutable_state()->set_format_version(kReplicaFormatVersion);
  for (const std::string& key : keys) {
    chunk.add_rows()->set_key(key);
    chunk.mutable_rows()->rbegin()->set_value("value");
  }
  return chunk;
}

TEST(SnapshotChunkTest, DetectsEveryChangedByteAndEveryTruncation) {
  const std::string bytes = encode_snapshot_chunk(make_chunk({"a", "b"}));
  ASSERT_OK_AND_ASSIGN(const proto::SnapshotChunk chunk, decode_snapshot_chunk(bytes, "a"));
  EXPECT_EQ(chunk.rows(1).key(), "b");
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed = bytes;
    changed[offset] ^= 1;
    EXPECT_ERROR(decode_snapshot_chunk(changed, ""), ErrorCode::kCorruption);
    EXPECT_ERROR(decode_snapshot_chunk(bytes.substr(0, offset), ""), ErrorCode::kCorruption);
  }
}

TEST(SnapshotChunkTest, RefusesInvalidRows) {
  for (const std::vector<std::string>& keys :
       {std::vector<std::string>{}, {"b", "a"}, {"a", "a"}, {"\x01"}, {"\x02 not a blob"}, {"\xff"}}) {
    EXPECT_ERROR(decode_snapshot_chunk(encode_snapshot_chunk(make_chunk(keys)), ""), ErrorCode::kCorruption);
  }
  EXPECT_ERROR(decode_snapshot_chunk(encode_snapshot_chunk(make_chunk({"a"})), "b"), ErrorCode::kCorruption);
}

TEST(SnapshotChunkTest, RefusesUnknownVersion) {
  proto::SnapshotChunk chunk = make_chunk({"a"});
  chunk.mutable_state()->set_format_version(kReplicaFormatVersion + 1);
  EXPECT_ERROR(decode_snapshot_chunk(encode_snapshot_chunk(chunk), ""), ErrorCode::kUnknownVersion);
}

}  // namespace
}  // namespace hlfs
