#include "fuse/mount_paths.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cctype>
#include <filesystem>
#include <utility>

namespace hlfs {
namespace {

// The kernel's PROC_PID_INIT_INO.
constexpr ino_t kInitialPidNamespaceInode = 0xeffffffc;

// A file_handle with the fields of the kernel's fuse_encode_fh.
struct NodeHandle {
  uint32_t size = 3 * sizeof(uint32_t);
  int type = 0;
  uint32_t node_id_high = 0;
  uint32_t node_id_low = 0;
  uint32_t generation = 0;
};

}  // namespace

dev_t get_device(const char* path) {
  struct statx status{};
  statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, 0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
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

NodeId find_working_directory(dev_t device, const std::string& process_name) {
  const std::string path = "/proc/" + process_name + "/cwd";
  NodeHandle handle;
  int mount_id = 0;
  if (get_device(path.c_str()) != device ||
      name_to_handle_at(AT_FDCWD, path.c_str(), reinterpret_cast<file_handle*>(&handle), &mount_id,
                        AT_SYMLINK_FOLLOW) != 0) {
    return 0;
  }
  return NodeId{handle.node_id_high} << 32 | handle.node_id_low;
}

std::vector<NodeId> find_working_directories(dev_t device) {
  std::vector<NodeId> node_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::isdigit(name.front()) == 0) continue;
    if (const NodeId node_id = find_working_directory(device, name); node_id != 0) node_ids.push_back(node_id);
  }
  return node_ids;
}

bool is_in_initial_pid_namespace() {
  struct stat status{};
  return stat("/proc/self/ns/pid", &status) == 0 && status.st_ino == kInitialPidNamespaceInode;
}

}  // namespace hlfs
