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

// Numbers of names.
struct MountDepths {
  size_t root = 0;  // Of the mounted directory within its file system.
  size_t mount_point = 0;
};

size_t count_names(const fs::path& path) { return std::ranges::distance(path.relative_path()); }

// The result has no trailing slash.
fs::path resolve_path(const fs::path& path, std::error_code& code) {
  return (fs::weakly_canonical(fs::absolute(path, code), code) / "").parent_path();
}

std::optional<MountDepths> find_mount(fs::path path) {
  struct statx attributes{};
  while (statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &attributes) != 0) {
    if (errno != ENOENT) return std::nullopt;
    path = path.parent_path();
  }
  const MountsById mounts = read_mount_info();
  const auto mount = mounts.find(attributes.stx_mnt_id);
  if (mount == mounts.end()) return std::nullopt;
  return MountDepths{count_names(mount->second.root), count_names(mount->second.mount_point)};
}

Status check_fstab(const fs::path& path, const MountDepths& mount) {
  const std::unique_ptr<FILE, decltype(&endmntent)> file(setmntent(kFstabPath, "re"), endmntent);
  if (!file) return {};
  while (const mntent* entry = getmntent(file.get())) {
    // Symlinks are not resolved: that would block on a mount of the cluster that this server is about to start.
    const fs::path mount_point = (fs::path(entry->mnt_dir).lexically_normal() / "").parent_path();
    const bool contains_path = std::ranges::mismatch(mount_point, path).in1 == mount_point.end();
    if (contains_path && count_names(mount_point) > mount.mount_point) {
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
  const std::optional<MountDepths> mount = find_mount(path);
  if (!mount) return std::nullopt;
  HLFS_TRY(check_fstab(path, *mount));
  return DirectoryLocation{path, static_cast<uint32_t>(mount->root + count_names(path) - mount->mount_point)};
}

}  // namespace hlfs
