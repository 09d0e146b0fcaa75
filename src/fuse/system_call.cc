#include "fuse/system_call.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr int kMaximumPollCount = 5000;

int get_open_mask(uint64_t flags) {
  // These calls succeed, or fail with another error, before the permission matters.
  if ((flags & (O_PATH | O_DIRECTORY)) != 0 || (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL)) return F_OK;
  if ((flags & O_ACCMODE) == O_WRONLY) return W_OK;
  return (flags & O_ACCMODE) == O_RDONLY && (flags & O_TRUNC) == 0 ? R_OK : R_OK | W_OK;
}

using Arguments = std::array<uint64_t, 4>;     // No call has a path after these.
constexpr uint64_t kMinimumAddress = 1 << 20;  // Descriptors are below the default of fs.nr_open.

// Any other absolute path reaches each directory by a lookup, and so has no outdated "..".
bool may_start_in_held_directory(std::string_view path) {
  return !path.starts_with('/') || path.starts_with("/proc/") || path.starts_with("/dev/fd/");
}

// Other arguments may point to buffers and link targets, which can also contain "..".
std::vector<uint64_t> get_path_addresses(int number, const Arguments& arguments) {
  switch (number) {
#ifdef SYS_symlink
    case SYS_link:
    case SYS_rename:
      return {arguments[0], arguments[1]};
    case SYS_symlink:
      return {arguments[1]};
#endif
    case SYS_linkat:
    case SYS_renameat:
    case SYS_renameat2:
      return {arguments[1], arguments[3]};
    case SYS_symlinkat:
      return {arguments[2]};
    default:
      const bool starts_with_descriptor = arguments[0] < kMinimumAddress || static_cast<int>(arguments[0]) == AT_FDCWD;
      return {arguments[starts_with_descriptor ? 1 : 0]};
  }
}

bool find_parent_component(uint32_t thread_id, int number, const Arguments& arguments) {
  if (number < 0 || number == SYS_io_uring_enter || number == SYS_io_uring_setup) return false;
  const int descriptor = open(("/proc/" + std::to_string(thread_id) + "/mem").c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const ScopeGuard closing([descriptor] { close(descriptor); });
  return std::ranges::any_of(get_path_addresses(number, arguments), [descriptor](uint64_t address) {
    std::array<char, PATH_MAX + 1> path{};
    return pread(descriptor, path.data(), PATH_MAX, address) > 0 && may_start_in_held_directory(path.data()) &&
           has_parent_component(path.data());
  });
}

SystemCall classify_call(int number, const Arguments& arguments) {
  switch (number) {
#ifdef SYS_open
    case SYS_open:
      return SystemCall{.access_mask = get_open_mask(arguments[1])};
    case SYS_creat:
      return SystemCall{.access_mask = W_OK};
#endif
    case SYS_openat:
      return SystemCall{.access_mask = get_open_mask(arguments[2])};
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return SystemCall{.may_open = false, .access_mask = W_OK};
    case SYS_openat2:
    case SYS_open_tree:
    case SYS_io_uring_enter:
    case SYS_io_uring_setup:  // A kernel thread of io_uring shows the call that has created it.
#ifdef __x86_64__
    // open, creat and openat of i386. The native calls with these numbers resolve no path.
    case SYS_fstat:
    case SYS_lseek:
    case SYS_preadv:
#endif
      return SystemCall{.has_unknown_flags = true};
    default:
      return SystemCall{.may_open = number < 0};
  }
}

// Returns the call's number, which is -1 if it is unknown, or nothing if the thread has not blocked yet.
std::optional<std::pair<int, Arguments>> read_arguments(uint32_t thread_id) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(thread_id) + "/syscall"), line);
  if (line == "running") return std::nullopt;
  int number = 0;
  Arguments arguments{};
  if (!(std::istringstream(line) >> number >> std::hex >> arguments[0] >> arguments[1] >> arguments[2] >> arguments[3]))
    number = -1;
  return std::pair(number, arguments);
}

}  // namespace

std::optional<SystemCall> read_system_call(uint32_t thread_id) {
  const auto call = read_arguments(thread_id);
  if (!call) return std::nullopt;
  return classify_call(call->first, call->second);
}

bool has_parent_component(std::string_view path) {
  return path == ".." || path.starts_with("../") || path.ends_with("/..") ||
         path.find("/../") != std::string_view::npos;
}

bool read_parent_component(uint32_t thread_id) {
  for (int count = 0; count < kMaximumPollCount; ++count) {
    if (const auto call = read_arguments(thread_id)) return find_parent_component(thread_id, call->first, call->second);
    usleep(20 + count / 10);
  }
  return true;
}

Task<SystemCall> wait_for_system_call(Runtime& runtime, SystemCallReader reader, uint32_t thread_id) {
  for (int count = 0; count < kMaximumPollCount; ++count) {
    if (const std::optional<SystemCall> call = reader(thread_id)) co_return *call;
    co_await sleep_for(runtime, 1ms);
  }
  co_return SystemCall();
}

}  // namespace hlfs
