#include "storage/quarantine.h"

#include <spdlog/spdlog.h>

#include <set>

namespace hlfs {
namespace {

std::string get_quarantine_prefix(const std::string& path) { return path + ".quarantine-"; }

// Returns the paths of all entries in the parent directory of `path`.
Result<std::set<std::string>> list_sibling_paths(FileSystem& files, const std::string& path) {
  HLFS_TRY_ASSIGN(const auto names, list_directory_if_exists(files, get_parent_path(path)));
  std::set<std::string> paths;
  for (const std::string& name : names) paths.insert(path.substr(0, path.rfind('/') + 1) + name);
  return paths;
}

}  // namespace

Task<Status> quarantine_directory(Disk& disk, const std::string& path) {
  return disk.run_job(DiskQueue::kMetadata, path, [path](FileSystem& files) -> Status {
    HLFS_TRY_ASSIGN(const auto paths, list_sibling_paths(files, path));
    if (!paths.contains(path)) return {};
    std::string destination = path;
    for (int index = 1; paths.contains(destination); ++index) {
      destination = get_quarantine_prefix(path) + std::to_string(index);
    }
    HLFS_TRY(files.rename_file(path, destination));
    return files.sync_directory(get_parent_path(path));
  });
}

Task<Status> remove_quarantined_directories(Disk& disk, const std::string& path, std::string order_key) {
  return disk.run_job(DiskQueue::kMetadata, std::move(order_key), [path](FileSystem& files) -> Status {
    HLFS_TRY_ASSIGN(const auto paths, list_sibling_paths(files, path));
    for (const std::string& sibling_path : paths) {
      if (!sibling_path.starts_with(get_quarantine_prefix(path))) continue;
      spdlog::info("deleting {}", sibling_path);
      HLFS_TRY(files.remove_path(sibling_path));
    }
    return {};
  });
}

}  // namespace hlfs
