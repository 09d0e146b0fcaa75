#include "replication/suspended_blobs.h"

#include "common/check.h"
#include "replication/blob_rows.h"
#include "storage/blob_store.h"

namespace hlfs {
namespace {

constexpr size_t kPageBlobCount = 4096;

enum class BlobCheck : uint8_t { kReleased, kPresence, kContent };

BlobCheck select_check(const std::optional<LoggedBlobRows>& rows, const proto::BlobId& id) {
  if (!rows) return BlobCheck::kContent;
  if (rows->is_released(id)) return BlobCheck::kReleased;
  return rows->is_confirmed(id) ? BlobCheck::kPresence : BlobCheck::kContent;
}

Task<Result<proto::BlobQueryReply>> add_missing_blobs(const DiskSet& disks, ShardId shard,
                                                      std::vector<proto::BlobReference> blobs,
                                                      std::vector<BlobCheck> checks, proto::BlobQueryReply reply) {
  BlobStore store(disks, get_blob_directory(shard));
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (checks[index] != BlobCheck::kReleased) {
      const bool was_durable = checks[index] == BlobCheck::kPresence;
      if ((co_await store.contains_blob(blobs[index], was_durable)).value_or(false)) continue;
    }
    *reply.add_missing_blobs() = blobs[index];
  }
  co_return reply;
}

}  // namespace

LoggedBlobRows::LoggedBlobRows(const StateMachine& rows, const RaftLog& log, ServerId self)
    : rows_(rows),
      has_confirmed_files_(!contains_id(rows.get_state().configuration().metadata_members(), self) &&
                           !contains_id(rows.get_state().configuration().new_blob_holders(), self)) {
  proto::Command command;
  for (LogIndex index = rows.get_applied().index + 1; index <= log.get_last_index(); ++index) {
    HLFS_CHECK(command.ParseFromString(log.get_entry(index).command()), "index={} is malformed", index);
    for (const proto::BlobReference& blob : command.added_blobs()) changes_[encode_blob_key(blob.id())] = blob;
    for (const proto::BlobId& id : command.deleted_blobs()) changes_[encode_blob_key(id)].reset();
  }
}

std::string LoggedBlobRows::list_blobs(const std::string& begin, std::vector<proto::BlobReference>& blobs) const {
  const std::string first_key = std::max(begin, std::string(kBlobRowsBegin));
  std::string next_key;
  size_t row_count = 0;
  rows_.get_store().scan(first_key, kBlobRowsEnd, [&](std::string_view key, std::string_view value) {
    if (row_count++ == kPageBlobCount) {
      next_key = key;
      return false;
    }
    if (!changes_.contains(std::string(key))) blobs.push_back(decode_blob_row(value).value());
    return true;
  });
  const auto end = next_key.empty() ? changes_.end() : changes_.lower_bound(next_key);
  for (auto change = changes_.lower_bound(first_key); change != end; ++change) {
    if (change->second) blobs.push_back(*change->second);
  }
  return next_key;
}

bool LoggedBlobRows::is_released(const proto::BlobId& id) const {
  if (const auto change = changes_.find(encode_blob_key(id)); change != changes_.end()) return !change->second;
  return BlobKey(id) < rows_.get_watermark() && !rows_.has_blob_row(id);
}

Task<Result<proto::BlobQueryReply>> answer_blob_query(const DiskSet& disks, const proto::BlobQuery& query,
                                                      const std::optional<LoggedBlobRows>& rows) {
  std::vector<proto::BlobReference> blobs(query.blobs().begin(), query.blobs().end());
  proto::BlobQueryReply reply;
  if (query.has_begin()) {
    if (!rows) {
      return make_ready_task<Result<proto::BlobQueryReply>>(
          make_error(ErrorCode::kCorruption, "the rows of shard {} are damaged or missing", query.shard()));
    }
    reply.set_next_key(rows->list_blobs(query.begin(), blobs));
  }
  std::vector<BlobCheck> checks;
  checks.reserve(blobs.size());
  for (const proto::BlobReference& blob : blobs) checks.push_back(select_check(rows, blob.id()));
  return add_missing_blobs(disks, ShardId{query.shard()}, std::move(blobs), std::move(checks), std::move(reply));
}

}  // namespace hlfs
