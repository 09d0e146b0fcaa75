#include "daemon/older_copies.h"

#include <functional>

#include "layout/bucket_set.h"
#include "layout/name_hash.h"
#include "shard/keys.h"
#include "shard/shard_store.h"

namespace hlfs {
namespace {

// A page becomes one log entry.
constexpr size_t kPageBytes = 256 << 10;
constexpr int kPageRowCount = 256;

// The rows of a replica after its whole log.
class LoggedRows {
 public:
  static std::optional<LoggedRows> open(const ReplicaHost& host, ShardId shard) {
    const KeyValueReader* rows = host.find_rows(shard);
    if (shard == kMapShard || rows == nullptr || host.has_damaged_rows(shard)) return std::nullopt;
    return LoggedRows(*rows, host.read_unapplied_writes(shard));
  }

  std::optional<std::string> get_value(const std::string& key) const {
    const auto write = overlay_.find(key);
    return write != overlay_.end() ? write->second : applied_rows_.get(key);
  }

  // Returns the first key in [begin, end) that has or had a row.
  std::optional<std::string> find_key(const std::string& begin, const std::string& end) const {
    std::optional<std::string> result;
    const auto write = overlay_.lower_bound(begin);
    if (write != overlay_.end() && write->first < end) result = write->first;
    applied_rows_.scan(begin, result.value_or(end), [&result](std::string_view key, std::string_view /*value*/) {
      result = key;
      return false;
    });
    return result;
  }

 private:
  LoggedRows(const KeyValueReader& applied_rows, RowOverlay overlay)
      : applied_rows_(applied_rows), overlay_(std::move(overlay)) {}

  const KeyValueReader& applied_rows_;
  RowOverlay overlay_;
};

std::optional<proto::Inode> find_inode(const LoggedRows& rows, FileId file_id) {
  if (const auto value = rows.get_value(make_file_key(file_id, FileRow::kInode)))
    return parse_row<proto::Inode>(*value);
  const auto residue = parse_row<proto::Residue>(rows.get_value(make_residue_key(file_id)).value_or(""));
  if (!residue.has_retained_inode()) return std::nullopt;
  return residue.retained_inode();
}

// Returns nullopt if the rows cannot tell, and 0 if the name does not exist.
std::optional<uint64_t> find_file_id(const LoggedRows& rows, const proto::NameReference& name) {
  const FileId directory_id{name.directory_id()};
  if (const auto value = rows.get_value(make_entry_key(directory_id, name.name())))
    return parse_row<proto::Entry>(*value).file_id();
  const auto range = parse_row<proto::Range>(rows.get_value(make_range_key(directory_id)).value_or(""));
  if (!contains_bucket(range.buckets(), get_bucket(hash_name(directory_id, name.name())))) return std::nullopt;
  return 0;
}

// Calls `visitor` for the rows with `prefix`, from `begin` on, until it returns false.
void scan_rows(const LoggedRows& rows, const std::string& prefix, std::string begin,
               const std::function<bool(const std::string& key, const std::string& value)>& visitor) {
  begin = std::max(prefix, begin);
  while (const auto key = rows.find_key(begin, make_prefix_end(prefix))) {
    if (const auto value = rows.get_value(*key); value && !visitor(*key, *value)) return;
    begin = make_next_key(*key);
  }
}

void add_retention(const LoggedRows& rows, ShardId shard, FileId file_id, proto::FindOlderCopiesReply& reply) {
  const std::string prefix = make_retained_blob_prefix(file_id);
  if (!rows.find_key(prefix, make_prefix_end(prefix))) return;
  proto::FindOlderCopiesReply::Retention& retention = *reply.add_retentions();
  retention.set_shard(shard);
  retention.set_file_id(file_id);
  const auto add_name = [&retention](const std::string& key, const std::string& saved_value) {
    if (saved_value.empty()) return true;  // The name was added after the snapshot.
    NameInDirectory name = parse_name_key(parse_saved_row_key(key));
    proto::NameReference& reference = *retention.add_saved_names();
    reference.set_directory_id(name.directory_id);
    reference.set_name(std::move(name.name));
    return false;
  };
  const auto layers = parse_row<proto::SnapshotLayers>(rows.get_value(std::string(kSnapshotLayersKey)).value_or(""));
  for (const proto::SnapshotLayers::Layer& layer : layers.layers())
    scan_rows(rows, make_saved_row_key(layer.id(), make_file_key(file_id, FileRow::kName)), "", add_name);
}

proto::ReadOlderCopyReply read_retained_blobs(const LoggedRows& rows, FileId file_id, const std::string& begin) {
  proto::ReadOlderCopyReply reply;
  scan_rows(rows, make_retained_blob_prefix(file_id), begin, [&](const std::string& key, const std::string& value) {
    if (reply.retained_blobs_size() == kPageRowCount) {
      reply.set_next_key(key);
      return false;
    }
    *reply.add_retained_blobs() = parse_row<proto::RetainedBlob>(value);
    return true;
  });
  return reply;
}

proto::LogSummary summarize_log(const ReplicaHost& host, ShardId shard) {
  const proto::ReplicaStatus status = host.get_status(shard).value();
  proto::LogSummary log;
  log.set_shard(shard);
  *log.mutable_last() = status.last_written();
  *log.mutable_configuration()->mutable_voters() = status.voters();
  *log.mutable_configuration()->mutable_learners() = status.learners();
  log.set_has_lost_entries(host.has_lost_entries(shard));
  return log;
}

}  // namespace

Result<proto::FindOlderCopiesReply> find_older_copies(const ReplicaHost& host,
                                                      const proto::FindOlderCopiesRequest& request) {
  proto::FindOlderCopiesReply reply;
  for (const ShardId shard : host.list_replicas()) {
    const std::optional<LoggedRows> rows = LoggedRows::open(host, shard);
    if (!rows) continue;
    if (proto::LogSummary log = summarize_log(host, shard); log.last().index() > 0) *reply.add_logs() = std::move(log);
    for (int index = 0; index < request.names_size(); ++index) {
      const std::optional<uint64_t> file_id = find_file_id(*rows, request.names(index));
      if (!file_id) continue;
      proto::FindOlderCopiesReply::Entry& entry = *reply.add_entries();
      entry.set_name_index(index);
      entry.set_file_id(*file_id);
      entry.set_shard(shard);
    }
    for (const uint64_t file_id : request.file_ids()) {
      add_retention(*rows, shard, FileId{file_id}, reply);
      std::optional<proto::Inode> inode = find_inode(*rows, FileId{file_id});
      if (!inode) continue;
      proto::FindOlderCopiesReply::Copy& copy = *reply.add_copies();
      copy.set_shard(shard);
      copy.set_is_retained(!rows->get_value(make_file_key(FileId{file_id}, FileRow::kInode)));
      *copy.mutable_inode() = std::move(*inode);
    }
  }
  return reply;
}

Result<proto::ReadOlderCopyReply> read_older_copy(const ReplicaHost& host, const proto::ReadOlderCopyRequest& request) {
  const FileId file_id{request.file_id()};
  const std::optional<LoggedRows> rows = LoggedRows::open(host, ShardId{request.shard()});
  if (rows && request.reads_retained_blobs()) return read_retained_blobs(*rows, file_id, request.begin());
  if (!rows || !find_inode(*rows, file_id))
    return make_error(ErrorCode::kNotFound, "the replica of shard {} lacks file_id={}", request.shard(), file_id);
  proto::ReadOlderCopyReply reply;
  size_t byte_count = 0;
  scan_rows(*rows, make_file_prefix(file_id), request.begin(), [&](const std::string& key, const std::string& value) {
    if (reply.has_block() || byte_count >= kPageBytes || reply.rows_size() == kPageRowCount) {
      reply.set_next_key(key);
      return false;
    }
    const FileRow kind = parse_file_row_kind(key);
    if (kind == FileRow::kInode || kind == FileRow::kLocks) return true;
    byte_count += key.size() + value.size();
    proto::RowWrite& row = *reply.add_rows();
    row.set_key(key);
    row.set_value(value);
    if (kind == FileRow::kBlock) *reply.mutable_block() = parse_row<proto::Block>(value);
    return true;
  });
  return reply;
}

}  // namespace hlfs
