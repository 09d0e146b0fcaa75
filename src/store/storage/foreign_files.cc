#include "storage/foreign_files.h"

#include "storage/log_segments.h"

namespace hlfs {
namespace {

Failure make_foreign_file_error(const std::string& path) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the directory contains '{}', which is no file of a server; use an empty directory", path);
}

Status reject_foreign_names(FileSystem& files, const std::string& directory, bool (*is_own_name)(const std::string&)) {
  HLFS_TRY_ASSIGN(const auto names, list_directory_if_exists(files, directory));
  const auto name = std::ranges::find_if_not(names, is_own_name);
  return name == names.end() ? Status() : make_foreign_file_error(fmt::format("{}/{}", directory, *name));
}

bool is_shard_name(const std::string& name) { return name.find_first_not_of("0123456789") == std::string::npos; }

bool is_replica_file_name(const std::string& name) {
  return name == "blobs" || name == "rows" || name.starts_with("rows.") || name.starts_with("scrub_cursor");
}

}  // namespace

// The content proves nothing, because a server's own file may be damaged.
Status reject_foreign_file(FileSystem& files, const std::string& path) {
  const Result<std::unique_ptr<File>> file = files.open_file(path, OpenMode::kRead);
  if (has_error(file, ErrorCode::kNotFound)) return {};
  if (!file) return Failure(file.error());
  HLFS_TRY_ASSIGN(const uint64_t size, (*file)->get_size());
  return size % kDiskBlockBytes == 0 ? Status() : make_foreign_file_error(path);
}

Status reject_foreign_data_files(FileSystem& files) {
  for (const std::string path : {"identity", "cluster_map", "blob_disks", "log/identity"}) {
    HLFS_TRY(reject_foreign_file(files, path));
    HLFS_TRY(reject_foreign_file(files, path + ".new"));
  }
  HLFS_TRY(reject_foreign_names(files, kLogDirectory, is_log_file_name));
  HLFS_TRY(reject_foreign_names(files, "replicas", is_shard_name));
  HLFS_TRY_ASSIGN(const auto shard_names, list_directory_if_exists(files, "replicas"));
  for (const std::string& name : shard_names) {
    HLFS_TRY(reject_foreign_names(files, "replicas/" + name, is_replica_file_name));
  }
  return {};
}

}  // namespace hlfs
