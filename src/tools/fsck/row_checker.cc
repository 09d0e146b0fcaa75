#include "fsck/row_checker.h"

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

}  // namespace

Status RowChecker::check_blob_references() {
  std::string row_identity;
  std::string row_value;
  uint64_t reference_count = 0;
  const auto finish_blob = [&] {
    if (row_identity.empty() || reference_count == 1) return;
    report_.add_violation("blob_reference_count", "{} is referenced by {} blocks", describe_blob(row_identity),
                          reference_count);
  };
  HLFS_TRY(blob_facts_.drain([&](std::string_view key, std::string_view value) {
    const std::string_view identity = key.substr(0, kBlobIdentityBytes);
    if (static_cast<BlobSource>(key[kBlobIdentityBytes]) == BlobSource::kBlobRow) {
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
