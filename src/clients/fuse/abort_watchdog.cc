#include "fuse/abort_watchdog.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "fuse/mount_paths.h"

namespace hlfs {
namespace {

constexpr int kExitTimeoutMs = 100;

// Uses only system calls, because the parent has other threads.
[[noreturn]] void run_watchdog(pid_t parent_id, const char* mount_point, dev_t device, const char* abort_path) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  close_range(0, ~0U, 0);
  const int abort_descriptor = open(abort_path, O_WRONLY);
  pollfd parent{.fd = static_cast<int>(syscall(SYS_pidfd_open, parent_id, 0)), .events = POLLIN};
  // The pidfd reports the end of the whole process, and this signal that of the thread that has called fork.
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  int signal_number = 0;
  if (getppid() == parent_id) sigwait(&signals, &signal_number);
  if (poll(&parent, 1, kExitTimeoutMs) != 0 || write(abort_descriptor, "1", 1) == 1) _exit(0);
  if (get_device(mount_point) == device && open(mount_point, O_PATH) >= 0) {
    umount2(mount_point, MNT_FORCE);  // Aborts, and then fails with EBUSY because of the descriptor.
  }
  _exit(0);
}

}  // namespace

Result<ScopeGuard> start_abort_watchdog(const std::string& mount_point) {
  const pid_t parent_id = getpid();
  const dev_t device = get_device(mount_point.c_str());
  const std::string abort_path = fmt::format("/sys/fs/fuse/connections/{}/abort", minor(device));
  const pid_t child_id = fork();
  if (child_id < 0) return make_system_error(errno, "fork");
  if (child_id == 0) run_watchdog(parent_id, mount_point.c_str(), device, abort_path.c_str());
  return ScopeGuard([child_id] {
    kill(child_id, SIGKILL);
    waitpid(child_id, nullptr, 0);
  });
}

}  // namespace hlfs
