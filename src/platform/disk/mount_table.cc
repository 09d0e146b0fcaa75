#include "disk/mount_table.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <string>

#include "event_loop/mount_info.h"

namespace hlfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFstabPath = "/etc/fstab";

size_t count_names(const fs::path& path) { return std::ranges::distance(path.relative_path()); }

bool contains_path(const fs::path& directory, const fs::path& path) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

// The result has no trailing slash.
fs::path resolve_path(const fs::path& path, std::error_code& code) {
  return (fs::weakly_canonical(fs::absolute(path, code), code) / "").parent_path();
}

const MountInfo* find_mount(const MountsById& mounts, fs::path path) {
  struct statx attributes{};
  while (statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &attributes) != 0) {
    if (errno != ENOENT) return nullptr;
    path = path.parent_path();
  }
  const auto mount = mounts.find(attributes.stx_mnt_id);
  return mount == mounts.end() ? nullptr : &mount->second;
}

std::set<fs::path> list_aliases(const MountsById& mounts, const MountInfo& mount, const fs::path& path) {
  std::set<fs::path> aliases{path};
  if (mount.mount_point != path) return aliases;
  for (const auto& [id, other] : mounts) {
    if (other.device != mount.device || other.mount_point == path || !contains_path(other.root, mount.root)) continue;
    const fs::path alias =
        (other.mount_point / fs::path(mount.root).lexically_relative(other.root) / "").lexically_normal().parent_path();
    // systemd mounts a writable directory onto itself.
    if (alias == path) return {path};
    aliases.insert(alias);
  }
  return aliases;
}

Status check_fstab(const fs::path& path, const MountInfo& mount) {
  const std::unique_ptr<FILE, decltype(&endmntent)> file(setmntent(kFstabPath, "re"), endmntent);
  if (!file) return {};
  while (const mntent* entry = getmntent(file.get())) {
    // Symlinks are not resolved: that would block on a mount of the cluster that this server is about to start.
    const fs::path mount_point = (fs::path(entry->mnt_dir).lexically_normal() / "").parent_path();
    if (contains_path(mount_point, path) && count_names(mount_point) > count_names(mount.mount_point)) {
      return make_error(ErrorCode::kInvalidArgument, "the disk of {} is not mounted: {} lists {} at {}", path.string(),
                        kFstabPath, entry->mnt_fsname, entry->mnt_dir);
    }
  }
  return {};
}

}  // namespace

Result<std::optional<DirectoryLocation>> locate_directory(const fs::path& directory) {
  std::error_code code;
  const fs::path path = resolve_path(directory, code);
  if (code) return make_system_error(code.value(), "cannot resolve " + directory.string());
  const MountsById mounts = read_mount_info();
  const MountInfo* mount = find_mount(mounts, path);
  if (mount == nullptr) return std::nullopt;
  HLFS_TRY(check_fstab(path, *mount));
  const size_t depth = count_names(mount->root) + count_names(path) - count_names(mount->mount_point);
  return DirectoryLocation{path, static_cast<uint32_t>(depth), list_aliases(mounts, *mount, path)};
}

}  // namespace hlfs
