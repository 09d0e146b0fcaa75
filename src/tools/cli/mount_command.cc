#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <tuple>

#include "cli/commands.h"
#include "common/check.h"
#include "fuse/session/mount.h"

namespace hlfs {
namespace {

void detach_from_terminal() {
  setsid();
  std::ignore = chdir("/");
  const int null_descriptor = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_descriptor, descriptor);
  close(null_descriptor);
}

// The logger keeps the former stream. Failed checks, libfuse and the command's final error use the new one.
void copy_errors_to_system_log() {
  spdlog::default_logger()->sinks().push_back(
      std::make_shared<spdlog::sinks::syslog_sink_mt>("hlfs", LOG_PID, LOG_DAEMON, /*enable_formatting=*/false));
  const auto write_text = [](void* /*cookie*/, const char* text, size_t size) -> ssize_t {
    std::ignore = write(STDERR_FILENO, text, size);
    syslog(LOG_ERR, "%.*s", static_cast<int>(size), text);
    return static_cast<ssize_t>(size);
  };
  stderr = fopencookie(nullptr, "w", {.write = write_text});
  HLFS_CHECK(stderr != nullptr && setvbuf(stderr, nullptr, _IOLBF, 0) == 0, "cannot replace the standard error stream");
}

// Returns in the parent once the child has mounted. If the child fails, it prints the error and both exit with 1.
Status run_mount_in_background(const MountOptions& options) {
  std::array<int, 2> ready_pipe{};
  if (pipe2(ready_pipe.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const pid_t child_id = fork();
  if (child_id < 0) return make_system_error(errno, "fork");
  char byte = 0;
  if (child_id == 0) {
    copy_errors_to_system_log();
    return run_mount(options, [&] {
      detach_from_terminal();
      std::ignore = write(ready_pipe[1], &byte, 1);
    });
  }
  close(ready_pipe[1]);
  if (read(ready_pipe[0], &byte, 1) == 1) return {};
  waitpid(child_id, nullptr, 0);
  std::exit(EXIT_FAILURE);
}

}  // namespace

void register_mount_command(Command root) {
  const Command command =
      root.add_subcommand("mount", "Mount the file system", "hlfs mount --config /etc/hlfs/client.conf /mnt/archive");
  auto& options = command.create_state<MountOptions>();
  auto& is_foreground = command.create_state<bool>();
  auto& wait_seconds = command.create_state<std::optional<double>>();
  command.add_required("MOUNTPOINT", options.mount_point, "An existing directory");
  command.add_option("--snapshot", options.snapshot_name, "Mount the snapshot with this name, read-only");
  command.add_flag("-f,--foreground", is_foreground, "Serve in this process; SIGTERM unmounts");
  command.add_option("-o,--options", options.kernel_options, "Comma-separated FUSE mount options, such as ro,noexec");
  command.add_option("--wait", wait_seconds, "Fail unless a server answers within this many seconds; default 5");
  command.add_flag("--no-busy-polling", options.disables_busy_polling, "Less CPU time and more latency under load");
  command.add_option("--max-inodes", options.file_system.maximum_node_count,
                     "The number of names that the kernel may keep inodes and cached pages for");
  command.set_action([command, &options, &is_foreground, &wait_seconds]() -> Status {
    if (wait_seconds) {
      HLFS_TRY_ASSIGN(options.connect_timeout, convert_seconds(*wait_seconds, "--wait"));
    }
    options.config_path = command.get_config_path();
    return is_foreground ? run_mount(options, [] {}) : run_mount_in_background(options);
  });
}

}  // namespace hlfs
