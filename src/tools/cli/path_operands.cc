#include "cli/path_operands.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <cerrno>
#include <deque>
#include <filesystem>
#include <functional>

#include "client/inode_number.h"
#include "client/mount_identity.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {
namespace {

namespace fs = std::filesystem;

constexpr auto kInvalid = ErrorCode::kInvalidArgument;
constexpr int kMaximumSymlinkCount = 40;  // As in Linux.

// Returns zeros if the file does not exist. Uses cached attributes, because the type and the ids of a file are
// constant.
Result<struct statx> get_local_status(const std::string& path, int flags = 0) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), flags | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO | STATX_MNT_ID, &status) != 0 &&
      errno != ENOENT && errno != ENOTDIR) {
    return make_system_error(errno, "cannot resolve the path on its mount");
  }
  return status;
}

Result<std::string> read_local_symlink(const std::string& path) {
  std::error_code error;
  std::string text = fs::read_symlink(path, error);
  if (error) return make_system_error(error.value(), "cannot read the symlink " + path);
  return text;
}

bool is_dot_name(std::string_view name) { return name == "." || name == ".."; }

bool starts_with_dot_name(std::string_view path) { return is_dot_name(path.substr(0, path.find('/'))); }

std::string remove_cluster_prefix(const std::string& operand) {
  return operand.starts_with(kClusterPrefix) ? operand.substr(kClusterPrefix.size()) : operand;
}

// Returns the empty string for a directory.
Result<std::string> read_directory_symlink(const BlockingClient& view, const std::string& path) {
  HLFS_TRY_ASSIGN(const Attributes file, view.get_attributes(path, FinalSymlink::kNoFollow));
  if (!is_symlink(file) && !is_directory(file)) return make_error(ErrorCode::kNotDirectory);
  return file.symlink_target();
}

// Like realpath() in the working directory `directory`, except that an ordinary last name and its trailing slash stay.
// `read_symlink` returns the empty string for a directory.
Result<std::string> expand_symlinks(fs::path directory, const fs::path& path,
                                    const std::function<Result<std::string>(const fs::path&)>& read_symlink) {
  if (path.empty()) return make_error(ErrorCode::kNotFound);
  std::deque<fs::path> names(path.begin(), path.end());
  for (int symlink_count = 0; !names.empty();) {
    const fs::path name = std::move(names.front());
    names.pop_front();
    if (name.is_absolute() || name == "..") {
      directory = name == ".." ? directory.parent_path() : "/";
    } else if (!name.empty() && name != ".") {
      if (std::ranges::all_of(names, &fs::path::empty))
        return (names.empty() ? directory / name : directory / name / "").native();
      HLFS_TRY_ASSIGN(const fs::path text, read_symlink(directory / name));
      if (text.empty()) directory /= name;
      if (!text.empty() && ++symlink_count > kMaximumSymlinkCount) return make_error(ErrorCode::kSymlinkLoop);
      names.insert(names.begin(), text.begin(), text.end());
    }
  }
  return directory.native();
}

// Returns an absolute path without a trailing slash, "." and "..".
std::string normalize_path(const fs::path& path) { return ("/" / path / "").lexically_normal().parent_path(); }

}  // namespace

Result<std::string> separate_cluster_prefix(std::string operand) {
  const size_t size = kClusterPrefix.size();
  if (!operand.starts_with(kClusterPrefix) || operand.size() == size || operand[size] == '/') return operand;
  if (starts_with_dot_name(operand.substr(size)) && PathOperands::get_default_operand() == ".") {
    return make_error(kInvalid, "{0} starts at the root, not in the working directory; write {0}/ and the whole path",
                      kClusterPrefix);
  }
  return operand.insert(size, "/");
}

std::string PathOperands::get_default_operand() { return LocalMounts().is_on_mount("").value_or(true) ? "." : "/"; }

Result<std::string> PathOperands::resolve_path(const std::string& operand, SymlinkRule rule) const {
  HLFS_TRY_ASSIGN(const std::optional<std::string> prefix, find_mounted_prefix(operand));
  return prefix ? translate_path(operand, rule) : remove_cluster_prefix(operand);
}

bool PathOperands::is_on_mount(const std::string& operand) const {
  // A mount that has ended since then makes follow_entry fail.
  return !operand.starts_with(kClusterPrefix) && mounts_.find_mounted_prefix(operand).value_or(operand).has_value();
}

Result<std::string> PathOperands::follow_entry(const std::string& directory_operand,
                                               const std::string& entry_path) const {
  const fs::path local_path = directory_operand / fs::path(entry_path).filename();
  HLFS_TRY_ASSIGN(const struct statx file, get_local_status(local_path));
  if (file.stx_mode == 0) return make_error(ErrorCode::kNotFound, "the target is a dangling symlink");
  if (!S_ISREG(file.stx_mode)) return make_error(kInvalid, "the target is a symlink to a directory or a special file");
  return translate_path(local_path, SymlinkRule::kAlways);
}

Status PathOperands::check_other_file(int descriptor, const std::string& path) const {
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", descriptor);
  const Result<struct statx> status = get_local_status(descriptor_path);
  if (!status || !S_ISREG(status->stx_mode)) return {};
  const std::optional<MountInfo> mount = mounts_.find_hlfs_mount(status->stx_mnt_id);
  if (!mount) return {};
  HLFS_TRY_ASSIGN(const Attributes file, client_.get_attributes(path));
  if (to_inode_number(get_file_id(file)) != status->stx_ino || !check_same_file_system(descriptor_path, *mount))
    return {};
  return make_error(kInvalid, "the source and the output are the same file");
}

Result<std::string> PathOperands::resolve_path_in(const BlockingClient& view, const std::string& operand) const {
  HLFS_TRY_ASSIGN(const std::optional<std::string> prefix, find_mounted_prefix(operand));
  if (!prefix) {
    return expand_symlinks("/", remove_cluster_prefix(operand),
                           [&](const fs::path& path) { return read_directory_symlink(view, path); });
  }
  fs::path start_directory = "/";
  if (!operand.starts_with('/')) {
    if (*prefix == ".") HLFS_TRY(translate_existing_path("."));
    HLFS_TRY_ASSIGN(start_directory, read_local_symlink("/proc/self/cwd"));
  }
  const auto read_symlink = [&](const fs::path& local_path) -> Result<std::string> {
    HLFS_TRY_ASSIGN(const std::optional<std::string> path, translate_mount_point(local_path));
    if (path) return read_directory_symlink(view, *path);
    HLFS_TRY_ASSIGN(const struct statx status, get_local_status(local_path, AT_SYMLINK_NOFOLLOW));
    if (S_ISLNK(status.stx_mode)) return read_local_symlink(local_path);
    if (S_ISDIR(status.stx_mode)) return std::string();
    return make_error(kInvalid, "the path leads to {}, which is on no hlfs mount", local_path.native());
  };
  HLFS_TRY_ASSIGN(const std::string local_path, expand_symlinks(start_directory, operand, read_symlink));
  HLFS_TRY_ASSIGN(const std::optional<std::string> path, translate_mount_point(local_path));
  if (!path) return make_error(kInvalid, "the path leads to {}, which is on no hlfs mount", local_path);
  // The working directory and the root of a bind mount have live paths, which can be symlinks in a snapshot.
  return expand_symlinks("/", *path + (local_path.ends_with('/') ? "/" : ""),
                         [&](const fs::path& ancestor) -> Result<std::string> {
                           HLFS_TRY_ASSIGN(std::string text, read_directory_symlink(view, ancestor));
                           if (text.starts_with('/'))
                             return make_error(kInvalid, "{} is an absolute symlink there", ancestor.native());
                           return text;
                         });
}

Result<std::optional<std::string>> PathOperands::translate_mount_point(const std::string& local_path) const {
  const std::string mount_point = mounts_.find_mount_point(local_path);
  HLFS_TRY_ASSIGN(const bool is_mounted, mounts_.is_on_mount(mount_point));
  if (!is_mounted) return std::nullopt;
  HLFS_TRY_ASSIGN(const fs::path root, translate_existing_path(mount_point));
  return normalize_path(root / fs::path(local_path).lexically_relative(mount_point));
}

Result<std::optional<std::string>> PathOperands::find_mounted_prefix(const std::string& operand) const {
  HLFS_TRY(separate_cluster_prefix(operand));
  if (operand.empty() || operand.starts_with(kClusterPrefix)) return std::nullopt;
  HLFS_TRY_ASSIGN(std::optional<std::string> prefix, mounts_.find_mounted_prefix(operand));
  if (prefix) HLFS_TRY(check_unambiguous(*prefix));
  if (prefix || !starts_with_dot_name(operand)) return prefix;
  return make_error(kInvalid, "the working directory is on no hlfs mount; start a path inside the file system with /");
}

// With a mount at /data, "/data/x" means "/x" to the kernel, but the file system may have its own "/data".
Status PathOperands::check_unambiguous(const std::string& mounted_prefix) const {
  if (mounted_prefix == ".") return {};
  const std::string literal_path = normalize_path(mounted_prefix);
  HLFS_TRY_ASSIGN(const std::optional<FileId> directory_id, find_directory(literal_path));
  if (!directory_id) return {};
  HLFS_TRY_ASSIGN(const std::string mounted_path, translate_existing_path(mounted_prefix));
  HLFS_TRY_ASSIGN(const std::optional<FileId> mounted_id, find_directory(mounted_path));
  if (mounted_id == directory_id) return {};
  return make_error(kInvalid, "the path is ambiguous; start it with {0}{1} for the mounted directory, or with {0}{2}",
                    kClusterPrefix, mounted_path, literal_path);
}

// The kernel resolves the symlinks, because the client would resolve an absolute one from the file system's root.
Result<std::string> PathOperands::translate_path(const std::string& local_path, SymlinkRule rule) const {
  const fs::path path = local_path.substr(0, std::max<size_t>(local_path.find_last_not_of('/') + 1, 1));
  const fs::path directory = path.has_parent_path() ? path.parent_path() : ".";
  const std::string slash = local_path.ends_with('/') ? "/" : "";
  if (is_dot_name(path.filename().native())) {
    HLFS_TRY_ASSIGN(const struct statx status, get_local_status(path));
    const bool has_missing_parent = status.stx_mode == 0 && path.filename() == "." && path.has_parent_path();
    HLFS_TRY_ASSIGN(const fs::path translated, has_missing_parent ? translate_path(directory / "", SymlinkRule::kAlways)
                                                                  : translate_existing_path(path));
    return translated / ".";
  }
  HLFS_TRY_ASSIGN(const struct statx status, get_local_status(path, AT_SYMLINK_NOFOLLOW));
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    if (rule == SymlinkRule::kNever) return make_error(ErrorCode::kBusy, "the path is a mount point");
    return translate_existing_path(local_path);
  }
  if (S_ISLNK(status.stx_mode) && rule != SymlinkRule::kNever) {
    const Result<struct statx> target = get_local_status(path);
    if (rule == SymlinkRule::kAlways || !slash.empty() ||
        (rule == SymlinkRule::kToDirectory && target && S_ISDIR(target->stx_mode))) {
      HLFS_TRY(target);  // ELOOP bounds the recursion.
      HLFS_TRY_ASSIGN(const std::string text, read_local_symlink(path));
      Result<std::string> referent = translate_path((directory / text).native() + slash, rule);
      // mkdir would create the referent.
      if (referent && !slash.empty() && target->stx_mode == 0) {
        return make_error(ErrorCode::kNotFound, "{} is a dangling symlink", path.native());
      }
      return referent;
    }
  }
  HLFS_TRY_ASSIGN(const struct statx parent, get_local_status(directory));
  HLFS_TRY_ASSIGN(fs::path translated, parent.stx_mode != 0 ? translate_existing_path(directory)
                                                            : translate_path(directory / "", SymlinkRule::kAlways));
  translated /= path.filename().native() + slash;
  if (S_ISLNK(status.stx_mode) && rule == SymlinkRule::kToDirectory) {
    HLFS_TRY_ASSIGN(const std::optional<FileId> directory_id, find_directory(translated));
    if (directory_id) return make_error(kInvalid, "the symlink leads to a directory only inside the file system");
  }
  return translated;
}

Result<std::string> PathOperands::translate_existing_path(const std::string& local_path) const {
  const FileDescriptor file(open(local_path.c_str(), O_PATH | O_CLOEXEC));
  if (!file.is_open()) return make_system_error(errno, "cannot resolve the path on its mount");
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file.get_value());
  HLFS_TRY_ASSIGN(const struct statx status, get_local_status(descriptor_path));
  HLFS_TRY_ASSIGN(const fs::path canonical_path, read_local_symlink(descriptor_path));
  const std::optional<MountInfo> mount = mounts_.find_hlfs_mount(status.stx_mnt_id);
  if (!mount) {
    return make_error(kInvalid, "the path leads to {}, which is on no hlfs mount", canonical_path.native());
  }
  HLFS_TRY(check_same_file_system(descriptor_path, *mount));
  std::string path = normalize_path(mount->root / canonical_path.lexically_relative(mount->mount_point));
  // The kernel keeps the old path of a working directory or a bind mount that another client has renamed.
  std::optional<FileId> file_id;
  if (S_ISDIR(status.stx_mode)) {
    HLFS_TRY_ASSIGN(file_id, find_directory(path));
  } else if (const Result<Attributes> attributes = client_.get_attributes(path)) {
    file_id = get_file_id(*attributes);
  }
  if (file_id && to_inode_number(*file_id) == status.stx_ino) return path;
  return make_error(kInvalid, "{} was renamed or removed", canonical_path.native());
}

Status PathOperands::check_same_file_system(const std::string& local_path, const MountInfo& mount) const {
  ClientThread& thread = client_.get_thread();
  HLFS_TRY_ASSIGN(const std::string expected_identity, thread.run([&]() -> Task<Result<std::string>> {
    co_return get_mount_identity(thread.get_client());
  }));
  std::array<char, 64> identity{};
  const ssize_t size = getxattr(local_path.c_str(), kMountIdentityXattr, identity.data(), identity.size());
  if (size < 0) {
    return make_error(kInvalid, "cannot identify the cluster of the mount at {}: {}", mount.mount_point,
                      std::generic_category().message(errno));
  }
  if (std::string_view(identity.data(), size) == expected_identity) return {};
  if (std::string_view(identity.data(), size).starts_with(expected_identity.substr(0, expected_identity.find('@')))) {
    return make_error(kInvalid, "the mount at {} and this command do not show the same snapshot; see --snapshot",
                      mount.mount_point);
  }
  return make_error(kInvalid, "{} is a mount of another cluster than that of the configuration", mount.mount_point);
}

Result<std::optional<FileId>> PathOperands::find_directory(const std::string& path) const {
  ClientThread& thread = client_.get_thread();
  const Result<FileId> directory_id = thread.run([&] { return thread.get_paths().resolve_directory(path); });
  if (directory_id) return *directory_id;
  if (is_permanent(directory_id.error().code)) return std::nullopt;
  return Failure(directory_id.error());
}

}  // namespace hlfs
