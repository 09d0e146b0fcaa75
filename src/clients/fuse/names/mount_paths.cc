#include "fuse/names/mount_paths.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <utility>

#include "event_loop/file_descriptor.h"
#include "event_loop/mount_info.h"
#include "fuse/caller/path_arguments.h"

namespace hlfs {
namespace {

// A file_handle with the fields of the kernel's fuse_encode_fh.
struct NodeHandle {
  uint32_t size = 3 * sizeof(uint32_t);
  int type = 0x81;  // FILEID_INO64_GEN
  uint32_t node_id_high = 0;
  uint32_t node_id_low = 0;
  uint32_t generation = 0;
};

dev_t get_device_at(int directory, const char* path) {
  struct statx status{};
  statx(directory, path, AT_STATX_DONT_SYNC | AT_EMPTY_PATH, 0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

int open_detached_tree(const char* path) { return open_tree(AT_FDCWD, path, OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC); }

// The same in a child that shares the descriptor table and has CAP_SYS_ADMIN in its own namespaces.
int open_detached_tree_as_user(const char* path) {
  struct Call {
    const char* path;
    int descriptor = -1;
  } call{path};
  const auto run_call = [](void* argument) {
    Call& child_call = *static_cast<Call*>(argument);
    child_call.descriptor = open_detached_tree(child_call.path);
    return 0;
  };
  constexpr int kFlags = CLONE_NEWUSER | CLONE_NEWNS | CLONE_FILES | CLONE_VM | CLONE_VFORK;
  std::vector<char> stack(64 << 10);
  const pid_t child_id = clone(run_call, stack.data() + stack.size(), kFlags, &call);
  if (child_id > 0) waitpid(child_id, nullptr, __WALL);
  return call.descriptor;
}

// EAGAIN means either that an entry is not cached, or that a mount table of any namespace changed during the call.
FileDescriptor open_cached_directory(int root_directory, const std::string& path, int maximum_attempt_count) {
  const open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_CACHED | RESOLVE_IN_ROOT};
  for (int attempt_count = 0; attempt_count < maximum_attempt_count; ++attempt_count) {
    FileDescriptor directory(syscall(SYS_openat2, root_directory, path.c_str(), &how, sizeof how));
    if (directory.is_open() || errno != EAGAIN) return directory;
  }
  return {};
}

}  // namespace

dev_t get_device(const char* path) { return get_device_at(AT_FDCWD, path); }

Status check_not_mounted(const std::string& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status);
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) return {};
  const MountsById mounts = read_mount_info();
  if (const auto mount = mounts.find(status.stx_mnt_id); mount != mounts.end() && mount->second.is_hlfs()) {
    return make_error(ErrorCode::kExists, "hlfs is already mounted on {}", path);
  }
  return {};
}

// A whole path may exceed PATH_MAX.
bool resolve_directory(const std::string& mount_point, dev_t device, const std::vector<std::string>& names) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  if (get_device(mount_point.c_str()) != device) return false;
  int descriptor = open(mount_point.c_str(), kFlags);
  for (const std::string& name : names) {
    if (descriptor >= 0) close(std::exchange(descriptor, openat(descriptor, name.c_str(), kFlags)));
  }
  return descriptor >= 0 && close(descriptor) == 0;
}

NodeId find_node_id(dev_t device, int directory, const char* path) {
  NodeHandle handle;
  int mount_id = 0;
  if (get_device_at(directory, path) != device ||
      name_to_handle_at(directory, path, reinterpret_cast<file_handle*>(&handle), &mount_id,
                        AT_SYMLINK_FOLLOW | AT_EMPTY_PATH) != 0) {
    return 0;
  }
  return NodeId{handle.node_id_high} << 32 | handle.node_id_low;
}

NodeId find_first_node_id(dev_t device, const std::string& root, const std::string& path,
                          std::atomic<size_t>& depth_hint) {
  constexpr int kMaximumAttemptCount = 128;
  const FileDescriptor root_directory(open(root.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const std::vector<std::string_view> components = split_path(path);
  const auto find_prefix_node = [&](size_t depth, int attempt_count) -> std::optional<NodeId> {
    const std::string prefix(std::string_view(path).begin(), components[depth].begin());
    const FileDescriptor directory = open_cached_directory(root_directory.get_value(), prefix, attempt_count);
    if (!directory.is_open()) return std::nullopt;
    return find_node_id(device, directory.get_value(), "");
  };
  // The search of a directory on `device` needs a request, so a prefix that resolves has passed through none.
  if (const size_t depth = depth_hint; depth < components.size()) {
    if (const NodeId node_id = find_prefix_node(depth, 1).value_or(0); node_id != 0) return node_id;
  }
  for (size_t depth = 0; depth < components.size(); ++depth) {
    const std::optional<NodeId> node_id = find_prefix_node(depth, kMaximumAttemptCount);
    if (node_id == 0U) continue;
    if (node_id) depth_hint = depth;
    return node_id.value_or(0);
  }
  return 0;
}

FileDescriptor reopen_node(dev_t device, NodeId node_id, uint32_t thread_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator link("/proc/" + std::to_string(thread_id) + "/fd", error);
       link != std::filesystem::directory_iterator(); link.increment(error)) {
    if (find_node_id(device, AT_FDCWD, link->path().c_str()) != node_id) continue;
    FileDescriptor file(open(link->path().c_str(), O_PATH | O_CLOEXEC));
    if (find_node_id(device, file.get_value(), "") == node_id) return file;
  }
  return {};
}

FileDescriptor reopen_node(dev_t device, NodeId node_id) {
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error); process != std::filesystem::directory_iterator();
       process.increment(error)) {
    const uint32_t process_id = std::strtoul(process->path().filename().c_str(), nullptr, 10);
    if (process_id == 0) continue;
    if (FileDescriptor file = reopen_node(device, node_id, process_id); file.is_open()) return file;
  }
  return {};
}

FileDescriptor clone_mount(const std::string& mount_point, dev_t device) {
  FileDescriptor root((geteuid() == 0 ? open_detached_tree : open_detached_tree_as_user)(mount_point.c_str()));
  if (get_device_at(root.get_value(), "") != device) return {};
  return root;
}

std::optional<FileDescriptor> open_node(const std::string& mount_point, dev_t device, NodeId node_id) {
  if (get_device(mount_point.c_str()) != device) return {};
  NodeHandle handle{.node_id_high = static_cast<uint32_t>(node_id >> 32),
                    .node_id_low = static_cast<uint32_t>(node_id)};
  const FileDescriptor root(open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  FileDescriptor node(open_by_handle_at(root.get_value(), reinterpret_cast<file_handle*>(&handle), O_PATH | O_CLOEXEC));
  if (!node.is_open() && errno != ESTALE) return std::nullopt;
  return node;
}

}  // namespace hlfs
