#include "fuse/special_files.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr int kMaximumPollCount = 1000;

int get_open_mask(uint64_t flags) {
  // These calls succeed, or fail with another error, before the permission matters.
  if ((flags & (O_PATH | O_DIRECTORY)) != 0 || (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL)) return F_OK;
  if ((flags & O_ACCMODE) == O_WRONLY) return W_OK;
  return (flags & O_ACCMODE) == O_RDONLY && (flags & O_TRUNC) == 0 ? R_OK : R_OK | W_OK;
}

// Returns the permissions that the thread's current system call needs to the last component of its path, F_OK for an
// unknown call, and nothing if the thread has not blocked yet.
std::optional<int> find_required_mask(uint32_t thread_id) {
  std::ifstream file(fmt::format("/proc/{}/syscall", thread_id));
  if (file.peek() == 'r') return std::nullopt;  // "running"
  int number = 0;
  std::array<uint64_t, 3> arguments{};
  if (!(file >> number >> std::hex >> arguments[0] >> arguments[1] >> arguments[2])) return F_OK;
  switch (number) {
#ifdef SYS_open
    case SYS_open:
      return get_open_mask(arguments[1]);
    case SYS_creat:
      return W_OK;
#endif
    case SYS_openat:
      return get_open_mask(arguments[2]);
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return W_OK;
    default:
      return F_OK;
  }
}

}  // namespace

Task<Result<NodeVisibility>> authorize_special_file(Runtime& runtime, const Caller& caller, const Attributes& file) {
  if (check_access(caller, file, R_OK | W_OK)) co_return NodeVisibility::kPublic;
  std::optional<int> required_mask = find_required_mask(caller.thread_id);
  for (int count = 0; !required_mask && count < kMaximumPollCount; ++count) {
    co_await sleep_for(runtime, 1ms);
    required_mask = find_required_mask(caller.thread_id);
  }
  HLFS_CO_TRY(check_access(caller, file, required_mask.value_or(F_OK)));
  const bool may_read = file.type() != proto::FILE_TYPE_SOCKET && check_access(caller, file, R_OK);
  co_return may_read || check_access(caller, file, W_OK) ? NodeVisibility::kPublic : NodeVisibility::kPrivate;
}

}  // namespace hlfs
