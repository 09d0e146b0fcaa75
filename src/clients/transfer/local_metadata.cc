#include "transfer/local_metadata.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <ranges>

#include "client/file_time.h"
#include "transfer/copy_metadata.h"

namespace hlfs {
namespace {

std::array<timespec, 2> convert_times(const FileTimes& times) {
  return {to_timespec(times.access_time), to_timespec(times.modify_time)};
}

// The calls that take a descriptor refuse one with O_PATH.
class MetadataWriter {
 public:
  explicit MetadataWriter(int descriptor) : descriptor_(descriptor) {
    if ((fcntl(descriptor, F_GETFL) & O_PATH) != 0) path_ = fmt::format("/proc/thread-self/fd/{}", descriptor);
  }

  Status set_mode(uint32_t mode) const {
    return check_call(path_.empty() ? fchmod(descriptor_, mode) : chmod(path_.c_str(), mode), "chmod");
  }

  Status set_times(const FileTimes& times) const {
    const auto values = convert_times(times);
    return check_call(
        path_.empty() ? futimens(descriptor_, values.data()) : utimensat(AT_FDCWD, path_.c_str(), values.data(), 0),
        "utimensat");
  }

  Status set_xattr(const std::string& name, const std::string& value) const {
    return check_call(path_.empty() ? fsetxattr(descriptor_, name.c_str(), value.data(), value.size(), 0)
                                    : setxattr(path_.c_str(), name.c_str(), value.data(), value.size(), 0),
                      "setxattr")
        .map_error(convert_xattr_error);
  }

  bool has_xattr(const char* name) const {
    return (path_.empty() ? fgetxattr(descriptor_, name, nullptr, 0) : getxattr(path_.c_str(), name, nullptr, 0)) >= 0;
  }

  Status remove_xattr(const char* name) const {
    const int result = path_.empty() ? fremovexattr(descriptor_, name) : removexattr(path_.c_str(), name);
    return result != 0 && errno == ENODATA ? Status() : check_call(result, "removexattr");
  }

 private:
  int descriptor_;
  std::string path_;
};

Status change_xattrs(const MetadataWriter& writer, const FileMetadata& metadata) {
  for (const std::string& name : metadata.removed_xattr_names) HLFS_TRY(writer.remove_xattr(name.c_str()));
  Status first_error;
  // "user" precedes "system", whose ACL can remove the permission to write.
  for (const auto& [name, value] : metadata.xattrs | std::views::reverse) {
    if (Status status = writer.set_xattr(name, value); first_error) first_error = std::move(status);
  }
  return first_error;
}

}  // namespace

Status set_local_metadata(int descriptor, const FileMetadata& metadata) {
  const MetadataWriter writer(descriptor);
  struct stat current{};
  HLFS_TRY(check_call(fstat(descriptor, &current), "stat"));
  const bool changes_owner = metadata.user_id.value_or(current.st_uid) != current.st_uid ||
                             metadata.group_id.value_or(current.st_gid) != current.st_gid;
  const bool removes_acl = metadata.acl_removal != AclRemoval::kNone && writer.has_xattr(kAccessAclName);
  const bool changes_xattrs = !metadata.xattrs.empty() || !metadata.removed_xattr_names.empty();
  const uint32_t current_mode = current.st_mode & ALLPERMS;
  // A new group, or the group that an ACL has restricted, must not get the old permissions.
  uint32_t interim_mode = changes_owner || removes_acl ? current_mode & S_IRWXU : current_mode;
  if (changes_xattrs) interim_mode = (interim_mode & metadata.mode) | (current_mode & S_IRWXU) | S_IWUSR;
  if (interim_mode != current_mode) HLFS_TRY(writer.set_mode(interim_mode));

  uint32_t mode = metadata.mode;
  const auto set_owner = [&](uint32_t user_id) {
    return check_call(fchownat(descriptor, "", user_id, metadata.group_id.value_or(-1), AT_EMPTY_PATH), "chown");
  };
  if (const Status status = changes_owner ? set_owner(metadata.user_id.value_or(-1)) : Status(); !status) {
    if (metadata.requires_owner) {
      std::ignore = writer.set_mode(current_mode & (mode | S_IRWXU));
      return status;
    }
    if (!set_owner(-1)) mode = restrict_mode_for_any_group(mode);
  }
  if (removes_acl) HLFS_TRY(writer.remove_xattr(kAccessAclName));
  if (metadata.acl_removal == AclRemoval::kAll && S_ISDIR(current.st_mode) && writer.has_xattr(kDefaultAclName)) {
    HLFS_TRY(writer.remove_xattr(kDefaultAclName));
  }
  Status xattr_status = change_xattrs(writer, metadata);
  HLFS_TRY(writer.set_mode(mode));
  if (metadata.times) HLFS_TRY(writer.set_times(*metadata.times));
  return xattr_status;
}

bool add_owner_access(int descriptor) {
  struct stat current{};
  return fstat(descriptor, &current) == 0 &&
         MetadataWriter(descriptor).set_mode((current.st_mode & ALLPERMS) | S_IRWXU);
}

Status set_symlink_metadata(int directory_descriptor, const std::string& name, const FileMetadata& metadata) {
  if (metadata.requires_owner) {
    HLFS_TRY(check_call(fchownat(directory_descriptor, name.c_str(), metadata.user_id.value_or(-1),
                                 metadata.group_id.value_or(-1), AT_SYMLINK_NOFOLLOW),
                        "chown"));
  }
  if (!metadata.times) return {};
  const auto values = convert_times(*metadata.times);
  return check_call(utimensat(directory_descriptor, name.c_str(), values.data(), AT_SYMLINK_NOFOLLOW), "utimensat");
}

}  // namespace hlfs
