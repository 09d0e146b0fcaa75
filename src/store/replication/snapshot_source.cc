#include "replication/snapshot_source.h"

#include <algorithm>

#include "replication/blob_rows.h"
#include "replication/snapshot_chunk.h"

namespace hlfs {

proto::SnapshotChunk SnapshotSource::make_header() const {
  proto::SnapshotChunk header;
  header.set_applied_index(state_.get_applied().index);
  *header.mutable_state() = state_.get_state();
  return header;
}

std::string SnapshotSource::encode_rows(proto::SnapshotChunk chunk, const KeyValueReader& rows,
                                        std::string_view start_key, std::string_view end_key) const {
  size_t bytes = 0;
  chunk.set_is_last(true);
  rows.scan(std::max(start_key, kBlobRowsBegin), end_key, [&](std::string_view key, std::string_view value) {
    if (bytes >= context_.options.snapshot_chunk_bytes) {
      chunk.set_is_last(false);
      return false;
    }
    proto::RowWrite& row = *chunk.add_rows();
    row.set_key(key.data(), key.size());
    row.set_value(value.data(), value.size());
    bytes += key.size() + value.size();
    return true;
  });
  return encode_snapshot_chunk(chunk);
}

Result<std::string> SnapshotSource::read_chunk(const proto::ReadSnapshotRequest& request) {
  if (request.session() == 0) return encode_rows(make_header(), state_.get_store(), request.start_key(), kBlobRowsEnd);
  Session& session = sessions_[ServerId{request.requester()}];
  if (session.id != request.session()) {
    if (!request.start_key().empty())
      return make_error(ErrorCode::kSnapshotExpired, "the snapshot session has expired");
    session = {request.session(), state_.get_store().create_snapshot(), make_header(), session.sent_bytes / 2};
  }
  std::string chunk = encode_rows(session.header, *session.rows, request.start_key(), kRowsEnd);
  session.sent_bytes += chunk.size();
  session.expiry = context_.runtime.get_time() + 3 * context_.options.bulk_timeout;
  return chunk;
}

void SnapshotSource::expire_sessions(Instant now) {
  std::erase_if(sessions_, [now](const auto& session) { return session.second.expiry <= now; });
}

uint64_t SnapshotSource::get_sent_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [server, session] : sessions_) bytes = std::max(bytes, session.sent_bytes);
  return bytes;
}

}  // namespace hlfs
