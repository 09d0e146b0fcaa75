#include "cli/local_mounts.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cerrno>
#include <filesystem>

namespace hlfs {
namespace {

namespace fs = std::filesystem;

Failure make_undecided_error(const std::string& local_path, std::string_view reason) {
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot determine whether {} is on an hlfs mount: {}; start a path from the root with hlfs:/",
                    local_path.empty() ? "the working directory" : local_path, reason);
}

}  // namespace

const MountInfo* LocalMounts::find_mount(uint64_t mount_id) {
  if (!mounts_.contains(mount_id)) mounts_ = read_mount_info();  // An operand can trigger an automount.
  const auto found = mounts_.find(mount_id);
  return found == mounts_.end() ? nullptr : &found->second;
}

std::optional<MountInfo> LocalMounts::find_hlfs_mount(uint64_t mount_id) {
  const MountInfo* mount = find_mount(mount_id);
  return mount != nullptr && mount->is_hlfs() ? std::optional(*mount) : std::nullopt;
}

Result<bool> LocalMounts::is_on_mount(const std::string& local_path) {
  // With an empty mask, the call also succeeds on a FUSE mount that only another user may access.
  struct statx status{};
  if (statx(AT_FDCWD, local_path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) {
    if (!local_path.empty() && (errno == ENOENT || errno == ENOTDIR || errno == ENAMETOOLONG)) return false;
    return make_undecided_error(local_path, std::generic_category().message(errno));
  }
  if (const MountInfo* mount = find_mount(status.stx_mnt_id)) return mount->is_hlfs();
  // The table lacks a detached mount and the one around a chroot, and is empty without /proc.
  struct statfs file_system{};
  if (statfs(local_path.empty() ? "." : local_path.c_str(), &file_system) == 0 &&
      file_system.f_type != FUSE_SUPER_MAGIC) {
    return false;
  }
  return make_undecided_error(local_path, "its file system is not in /proc/self/mountinfo, as after an unmount");
}

Result<std::optional<std::string>> LocalMounts::find_mounted_prefix(const std::string& local_path) {
  const bool is_absolute = local_path.starts_with('/');
  fs::path prefix = is_absolute ? "/" : ".";
  HLFS_TRY_ASSIGN(bool is_mounted, is_on_mount(is_absolute ? "/" : ""));
  std::optional<std::string> suspect_symlink;
  for (const fs::path& name : fs::path(local_path).relative_path()) {
    if (is_mounted) break;
    prefix /= name;
    HLFS_TRY_ASSIGN(is_mounted, is_on_mount(prefix));
    // Like the mount point itself, an absolute path through an intact symlink names the root's directory too.
    std::error_code error;
    if (!is_mounted && fs::is_symlink(prefix, error) && (!is_absolute || !fs::exists(prefix, error)))
      suspect_symlink = prefix;
  }
  if (is_mounted) return prefix;
  if (suspect_symlink) return make_undecided_error(*suspect_symlink, "it is a symlink, whose mount may be absent");
  return std::nullopt;
}

std::string LocalMounts::find_mount_point(const std::string& local_path) const {
  std::string mount_point = "/";
  for (const auto& [id, mount] : mounts_) {
    if (mount.mount_point.size() > mount_point.size() && (local_path + "/").starts_with(mount.mount_point + "/"))
      mount_point = mount.mount_point;
  }
  return mount_point;
}

}  // namespace hlfs
