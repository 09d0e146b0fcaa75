#include "transfer/local_path_resolver.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "client/file_mode.h"
#include "transfer/tree_walk.h"

namespace hlfs {

namespace fs = std::filesystem;

bool PathResolution::is_dangling() const {
  return error_number == ENOENT || error_number == ENOTDIR || error_number == ELOOP || error_number == ENAMETOOLONG;
}

PathResolution LocalPathResolver::resolve_symlink(const std::string& directory, const std::string& symlink_target) {
  PathResolution resolution;
  int symlink_count = 0;
  Lookup result = nullptr;
  if (!symlink_target.starts_with('/')) result = resolve_directory(directory, symlink_count, resolution.entries);
  if (result) {
    resolution.entries.clear();
    result = resolve_path(*result, symlink_target, symlink_count, resolution.entries);
  }
  if (!result) resolution.error_number = result.error();
  return resolution;
}

LocalPathResolver::Lookup LocalPathResolver::resolve_directory(const std::string& path, int& symlink_count,
                                                               std::vector<const ResolvedEntry*>& entries) {
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  if (error) return tl::unexpected(error.value());
  const Lookup directory = resolve_path(nullptr, absolute_path, symlink_count, entries);
  if (directory || directory.error() != EACCES || path.starts_with('/')) return directory;
  // The kernel does not search the ancestors of the working directory.
  const Lookup working_directory = look_up_entry(nullptr, ".");
  return working_directory ? resolve_path(*working_directory, path, symlink_count, entries) : working_directory;
}

LocalPathResolver::Lookup LocalPathResolver::resolve_path(const ResolvedEntry* directory, const std::string& path,
                                                          int& symlink_count,
                                                          std::vector<const ResolvedEntry*>& entries) {
  Lookup current = path.starts_with('/') ? look_up_entry(nullptr, "/") : directory;
  if (!current) return current;
  entries.push_back(*current);
  for (const fs::path& name : fs::path(path).relative_path()) {
    const ResolvedEntry* parent = *current;
    if (parent->type != proto::FILE_TYPE_DIRECTORY) return tl::unexpected(ENOTDIR);
    if (name.empty() || name == ".") continue;
    current = name == ".." ? look_up_parent(*parent) : look_up_entry(parent, name);
    if (!current) return current;
    entries.push_back(*current);
    if ((*current)->type != proto::FILE_TYPE_SYMLINK) continue;
    if (++symlink_count > kMaximumFinalSymlinkCount) return tl::unexpected(ELOOP);
    current = resolve_path(parent, (*current)->symlink_target, symlink_count, entries);
    if (!current) return current;
  }
  return current;
}

LocalPathResolver::Lookup LocalPathResolver::look_up_parent(const ResolvedEntry& directory) {
  if (directory.parent != nullptr) return directory.parent;
  return directory.path == "/" ? &directory : look_up_entry(nullptr, join_path(directory.path, ".."));
}

LocalPathResolver::Lookup LocalPathResolver::look_up_entry(const ResolvedEntry* parent, const std::string& name) {
  const std::string path = parent != nullptr ? join_path(parent->path, name) : name;
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = entries_.find(path); found != entries_.end()) return &found->second;
  }
  // These fields never change. The times of a directory on a mount can need a request to every shard.
  constexpr unsigned kMask = STATX_TYPE | STATX_INO | STATX_MNT_ID;
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, kMask, &status) != 0) {
    return tl::unexpected(errno);
  }
  ResolvedEntry entry{.path = path,
                      .parent = parent,
                      .type = get_file_type(status.stx_mode),
                      .inode_number = status.stx_ino,
                      .device_id = makedev(status.stx_dev_major, status.stx_dev_minor),
                      .mount_id = status.stx_mnt_id};
  if (entry.type == proto::FILE_TYPE_SYMLINK) {
    std::error_code error;
    entry.symlink_target = fs::read_symlink(path, error);
    if (error) return tl::unexpected(error.value());
  }
  if (parent != nullptr && parent->mount_id == entry.mount_id && parent->device_id == entry.device_id) {
    entry.cluster_identity = parent->cluster_identity;
  } else {
    // A failed mount has cached attributes, but would seem to belong to no cluster.
    if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0) {
      return tl::unexpected(errno);
    }
    entry.cluster_identity =
        local_tree_.get_cluster_identity(path, {.device_id = entry.device_id, .mount_id = entry.mount_id});
  }
  const std::lock_guard lock(mutex_);
  return &entries_.try_emplace(path, std::move(entry)).first->second;
}

}  // namespace hlfs
