#include "fuse/session/abort_watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <tuple>

#include "fuse/names/mount_paths.h"

namespace hlfs {
namespace {

constexpr int kExitTimeoutMs = 100;

// Has the effect of an abort, which needs fusectl or root. The kernel numbers its requests in ascending order, and
// ignores a reply to one that has ended.
void fail_requests_until_exit(pollfd parent, int fuse_descriptor, uint64_t latest_request_id) {
  constexpr uint64_t kBatchSize = 1024;
  static std::array<fuse_in_header, (2 << 20) / sizeof(fuse_in_header)> buffer;
  const auto fail_request = [&](uint64_t request_id) {
    const fuse_out_header reply{.len = sizeof(fuse_out_header), .error = -ENOTCONN, .unique = request_id};
    std::ignore = write(fuse_descriptor, &reply, sizeof reply);
  };
  for (uint64_t request_id = latest_request_id + kBatchSize; poll(&parent, 1, request_id == 0 ? 1 : 0) == 0;) {
    while (read(fuse_descriptor, buffer.data(), sizeof buffer) > 0) fail_request(buffer[0].unique);
    for (uint64_t count = 0; count < kBatchSize && request_id != 0; ++count) fail_request(request_id--);
  }
}

// Uses only system calls, because the parent has other threads.
[[noreturn]] void run_watchdog(pid_t parent_id, const char* mount_point, dev_t device, const char* abort_path,
                               int fuse_descriptor, const std::atomic<uint64_t>& latest_request_id) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  fuse_descriptor = dup2(fuse_descriptor, 0);
  close_range(1, ~0U, 0);
  const int abort_descriptor = open(abort_path, O_WRONLY);
  const bool can_abort = abort_descriptor >= 0 || geteuid() == 0;
  if (can_abort) close(fuse_descriptor);
  pollfd parent{.fd = static_cast<int>(syscall(SYS_pidfd_open, parent_id, 0)), .events = POLLIN};
  // The pidfd reports the end of the whole process, and this signal that of the thread that has called fork.
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  int signal_number = 0;
  if (getppid() == parent_id) sigwait(&signals, &signal_number);
  if (poll(&parent, 1, kExitTimeoutMs) != 0 || write(abort_descriptor, "1", 1) == 1) _exit(0);
  if (!can_abort) {
    fail_requests_until_exit(parent, fuse_descriptor, latest_request_id);
  } else if (get_device(mount_point) == device && open(mount_point, O_PATH) >= 0) {
    umount2(mount_point, MNT_FORCE);  // Aborts, and then fails with EBUSY because of the descriptor.
  }
  _exit(0);
}

}  // namespace

Status AbortWatchdog::start(const std::string& mount_point, int fuse_descriptor) {
  void* memory = mmap(nullptr, sizeof *latest_request_id_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "mmap");
  latest_request_id_ = new (memory) std::atomic<uint64_t>();
  const pid_t parent_id = getpid();
  const dev_t device = get_device(mount_point.c_str());
  const std::string abort_path = fmt::format("/sys/fs/fuse/connections/{}/abort", minor(device));
  child_id_ = fork();
  if (child_id_ < 0) return make_system_error(errno, "fork");
  if (child_id_ == 0) {
    run_watchdog(parent_id, mount_point.c_str(), device, abort_path.c_str(), fuse_descriptor, *latest_request_id_);
  }
  return {};
}

AbortWatchdog::~AbortWatchdog() {
  if (child_id_ > 0) {
    kill(child_id_, SIGKILL);
    waitpid(child_id_, nullptr, 0);
  }
  if (latest_request_id_ != nullptr) munmap(latest_request_id_, sizeof *latest_request_id_);
}

}  // namespace hlfs
