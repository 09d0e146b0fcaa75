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
#include <filesystem>
#include <string_view>
#include <tuple>

#include "fuse/names/mount_paths.h"

namespace hlfs {
namespace {

constexpr int kExitTimeoutMs = 100;
constexpr timespec kCrashPollInterval{.tv_sec = 1};

// Has the effect of an abort, which needs fusectl. The kernel numbers its requests in ascending order, and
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

// `abort_path` is relative to fusectl. If that is not mounted, root creates a mount that is attached nowhere.
int open_abort_file(const char* abort_path) {
  const int descriptor = openat(open("/sys/fs/fuse/connections", O_PATH), abort_path, O_WRONLY);
  if (descriptor >= 0) return descriptor;
  const int context = fsopen("fusectl", 0);
  if (context < 0 || fsconfig(context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return -1;
  return openat(fsmount(context, 0, 0), abort_path, O_WRONLY);
}

// A core dump starts only after all threads have left the kernel, and no thread ends before that.
bool is_dumping_core(int status_descriptor) {
  static std::array<char, 1 << 20> buffer;  // Includes up to 65,536 group ids.
  const ssize_t size = pread(status_descriptor, buffer.data(), buffer.size(), 0);
  return size > 0 && std::string_view(buffer.data(), size).find("\nCoreDumping:\t1") != std::string_view::npos;
}

// Returns once the thread that has called fork has ended, or its process has crashed.
void wait_for_parent(pid_t parent_id, const char* status_path) {
  const int status_descriptor = open(status_path, O_RDONLY);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  while (getppid() == parent_id && !is_dumping_core(status_descriptor)) {
    if (sigtimedwait(&signals, nullptr, &kCrashPollInterval) == SIGUSR1) return;
  }
}

// Uses only system calls, because the parent has other threads.
[[noreturn]] void run_watchdog(pid_t parent_id, const char* status_path, const char* abort_path, int fuse_descriptor,
                               const std::atomic<uint64_t>& latest_request_id) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  setsid();  // A SIGKILL for the parent's process group must not end this process.
  std::ignore = chdir("/");
  fuse_descriptor = dup2(fuse_descriptor, 0);
  close_range(1, ~0U, 0);
  const int abort_descriptor = open_abort_file(abort_path);
  if (abort_descriptor >= 0) close(fuse_descriptor);
  // The pidfd reports the end of the whole process.
  pollfd parent{.fd = static_cast<int>(syscall(SYS_pidfd_open, parent_id, 0)), .events = POLLIN};
  wait_for_parent(parent_id, status_path);
  if (poll(&parent, 1, kExitTimeoutMs) != 0) _exit(0);
  if (abort_descriptor >= 0) {
    std::ignore = write(abort_descriptor, "1", 1);
  } else {
    fail_requests_until_exit(parent, fuse_descriptor, latest_request_id);
  }
  _exit(0);
}

}  // namespace

Status AbortWatchdog::start(const std::string& mount_point, int fuse_descriptor) {
  void* memory = mmap(nullptr, sizeof *latest_request_id_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "mmap");
  latest_request_id_ = new (memory) std::atomic<uint64_t>();
  const pid_t parent_id = getpid();
  const std::string abort_path = fmt::format("{}/abort", minor(get_device(mount_point.c_str())));
  // /proc may belong to another PID namespace than `parent_id`.
  std::error_code error;
  const std::string status_path = std::filesystem::canonical("/proc/self/status", error);
  child_id_ = fork();
  if (child_id_ < 0) return make_system_error(errno, "fork");
  if (child_id_ == 0) {
    run_watchdog(parent_id, status_path.c_str(), abort_path.c_str(), fuse_descriptor, *latest_request_id_);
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
