#include "fsck/row_checker.h"

#include <algorithm>
#include <optional>

#include "fsck/file_checker.h"
#include "fsck/reachability_checker.h"

namespace hlfs::fsck {
namespace {

constexpr size_t kBlobIdentityBytes = 20;

std::string describe_blob(std::string_view key) {
  return fmt::format("shard={} blob={}.{}", decode_integer(key, 0, 4), decode_integer(key, 4, 8),
                     decode_integer(key, 12, 8));
}

proto::RetainedBlob decode_retained_blob(std::string_view value) {
  proto::RetainedBlob row;
  parse_message(value.substr(4), row);  // The first pass has parsed it once.
  return row;
}

bool covers_snapshot(const proto::RetainedBlob& row, const proto::SnapshotRecord& snapshot) {
  return row.first_snapshot_id() <= snapshot.id() && snapshot.id() <= row.last_snapshot_id();
}

}  // namespace

// A target that is retained for other snapshots only is readable, but would be deleted with those.
void RowChecker::check_forward(std::string_view key, std::string_view value, const proto::RetainedBlob* target) {
  const proto::RetainedBlob row = decode_retained_blob(value);
  const auto& snapshots = map_.snapshot_catalog().snapshots();
  const auto snapshot = std::ranges::find_if(snapshots, [&](const proto::SnapshotRecord& record) {
    return covers_snapshot(row, record) && (target == nullptr || !covers_snapshot(*target, record));
  });
  if (snapshot == snapshots.end()) return;
  const auto shard = static_cast<uint32_t>(decode_integer(value, 0, 4));
  const uint64_t file_id = decode_integer(key, kBlobIdentityBytes + 1, 8);
  report_.add_violation("snapshot_forward_without_target", "snapshot={} file={:#x} on shard {} refers to {}",
                        quote_bytes(snapshot->name()), file_id, shard, describe_blob(key));
  report_.lost_blobs.push_back({.shard = shard,
                                .blob = row.blob(),
                                .file_id = file_id,
                                .is_only_in_snapshots = true,
                                .original = std::pair(row.forward().shard(), row.forward().blob()),
                                .forwarding_row = row});
}

Status RowChecker::check_blob_references() {
  std::string row_identity;
  std::string row_value;
  uint64_t reference_count = 0;
  std::string retained_identity;
  proto::RetainedBlob retained_row;
  const auto finish_blob = [&] {
    if (row_identity.empty() || reference_count == 1) return;
    report_.add_violation("blob_reference_count", "{} is referenced by {} blocks", describe_blob(row_identity),
                          reference_count);
  };
  HLFS_TRY(blob_facts_.drain([&](std::string_view key, std::string_view value) {
    const std::string_view identity = key.substr(0, kBlobIdentityBytes);
    const auto source = static_cast<BlobSource>(key[kBlobIdentityBytes]);
    if (source == BlobSource::kRetainedRow) {
      retained_identity = identity;
      retained_row = decode_retained_blob(value);
    } else if (source == BlobSource::kForward) {
      check_forward(key, value, identity == retained_identity ? &retained_row : nullptr);
    } else if (source == BlobSource::kBlobRow) {
      finish_blob();
      row_identity = identity;
      row_value = value;
      reference_count = 0;
    } else if (identity == row_identity && value == row_value) {
      ++reference_count;
    } else {
      report_.add_violation("extent_without_blob_row", "{} file={:#x}", describe_blob(key),
                            decode_integer(key, kBlobIdentityBytes + 1, 8));
    }
  }));
  finish_blob();
  return {};
}

Status RowChecker::finish(bool distrusts_repairs) {
  HLFS_TRY(check_blob_references());
  ReachabilityChecker reachability(options_);
  std::optional<FileChecker> file;
  HLFS_TRY(file_facts_.drain([&](std::string_view key, std::string_view value) {
    const uint64_t file_id = decode_integer(key, 0, 8);
    if (!file || file->get_file_id() != file_id) {
      if (file) file->finish();
      file.emplace(file_id, map_, report_, reachability, distrusts_repairs);
    }
    file->add_fact(key, value);
  }));
  if (file) file->finish();
  return reachability.finish(report_);
}

}  // namespace hlfs::fsck
