#include "fuse/mount_paths.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "event_loop/file_descriptor.h"

namespace hlfs {
namespace {

// The kernel's PROC_PID_INIT_INO.
constexpr ino_t kInitialPidNamespaceInode = 0xeffffffc;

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

}  // namespace

dev_t get_device(const char* path) { return get_device_at(AT_FDCWD, path); }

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

NodeId find_writable_node_id(dev_t device, const std::string& start, const std::string& path) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor directory(open(start.c_str(), kFlags));
  if (!path.empty()) {
    const uint64_t scope = path.starts_with('/') ? RESOLVE_IN_ROOT : RESOLVE_BENEATH;
    const open_how how{.flags = kFlags, .resolve = RESOLVE_CACHED | scope};
    directory = FileDescriptor(syscall(SYS_openat2, directory.get_value(), path.c_str(), &how, sizeof how));
  }
  const NodeId node_id = find_node_id(device, directory.get_value(), "");
  if (node_id == 0) return 0;
  // fstatvfs and access would send a request. do_tmpfile fails with EROFS before it finds the operation unsupported.
  const FileDescriptor file(openat(directory.get_value(), ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0));
  return !file.is_open() && errno == EOPNOTSUPP ? node_id : 0;
}

FileDescriptor open_node(const std::string& mount_point, dev_t device, NodeId node_id) {
  if (get_device(mount_point.c_str()) != device) return {};
  NodeHandle handle{.node_id_high = static_cast<uint32_t>(node_id >> 32),
                    .node_id_low = static_cast<uint32_t>(node_id)};
  const FileDescriptor root(open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return FileDescriptor(
      open_by_handle_at(root.get_value(), reinterpret_cast<file_handle*>(&handle), O_PATH | O_CLOEXEC));
}

bool is_in_initial_pid_namespace() {
  struct stat status{};
  return stat("/proc/self/ns/pid", &status) == 0 && status.st_ino == kInitialPidNamespaceInode;
}

}  // namespace hlfs
