#include "cli/daemon_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <map>

#include "event_loop/process_status.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr Duration kKillTimeout = 30s;

std::vector<char*> make_argument_vector(std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::string read_last_record(const std::filesystem::path& path, char delimiter) {
  std::ifstream file(path);
  std::string last_record;
  for (std::string record; std::getline(file, record, delimiter);) last_record = record;
  return last_record;
}

// A server keeps its data directory open, which identifies it after a rename.
bool has_open_file(pid_t pid, const std::filesystem::path& path) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
       entry.increment(error)) {
    if (std::filesystem::read_symlink(entry->path(), error) == path) return true;
  }
  return false;
}

std::string get_program_name(pid_t pid) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error).filename();
}

bool has_identity(pid_t pid, const DaemonProcess::Identity& identity) {
  if (read_last_record(fmt::format("/proc/{}/cmdline", pid), '\0') != identity.last_argument &&
      !has_open_file(pid, identity.last_argument)) {
    return false;
  }
  // The name has the suffix " (deleted)" after an upgrade.
  const std::string program = get_program_name(pid);
  return program.starts_with("hlfs") || program.starts_with(get_program_name(getpid()));
}

// No command could find a process whose pid file was not written. A signal mask would cover only this thread.
ScopeGuard defer_termination_signals() {
  static std::atomic<int> pending_signal;
  std::map<int, struct sigaction> previous_actions;
  struct sigaction action{};
  action.sa_handler = [](int signal_number) { pending_signal = signal_number; };
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT}) sigaction(number, &action, &previous_actions[number]);
  return ScopeGuard([previous_actions] {
    for (const auto& [number, previous_action] : previous_actions) sigaction(number, &previous_action, nullptr);
    if (const int number = pending_signal.exchange(0)) kill(getpid(), number);
  });
}

Result<pid_t> spawn_detached(std::vector<std::string> arguments, const std::filesystem::path& log_file) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, arguments[0].c_str(), &actions, &attributes, make_argument_vector(arguments).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error(error, "cannot start " + arguments[0]);
  return pid;
}

}  // namespace

DaemonProcess::DaemonProcess(Identity identity, pid_t pid)
    : identity_(std::move(identity)), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Result<DaemonProcess> DaemonProcess::launch(const Identity& identity, std::vector<std::string> arguments) {
  std::error_code error;
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe", error));
  arguments.push_back(identity.last_argument);
  const ScopeGuard deferral = defer_termination_signals();
  HLFS_TRY_ASSIGN(const pid_t pid, spawn_detached(std::move(arguments), identity.log_file));
  DaemonProcess process(identity, pid);
  if (!process.descriptor_.is_open() || !(std::ofstream(identity.pid_file) << pid << '\n' << std::flush)) {
    const Failure failure = make_system_error(errno, "cannot record the process in " + identity.pid_file.string());
    kill(pid, SIGKILL);
    return failure;
  }
  return process;
}

std::optional<DaemonProcess> DaemonProcess::find(const Identity& identity) {
  pid_t pid = 0;
  if (!(std::ifstream(identity.pid_file) >> pid)) return std::nullopt;
  DaemonProcess process(identity, pid);
  if (!process.descriptor_.is_open()) return std::nullopt;
  // An exiting process loses its command line before it releases its ports, so the check for an exit comes second.
  const bool is_expected_process = has_identity(pid, identity);
  const bool is_exiting = is_being_killed(pid) || is_thread_exiting(pid);
  if (process.wait_for_exit(is_exiting ? kKillTimeout : 0s) || !is_expected_process) return std::nullopt;
  return process;
}

bool DaemonProcess::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = descriptor_.get_value(), .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) > 0;
}

void DaemonProcess::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get_value(), signal_number, nullptr, 0);
}

void DaemonProcess::request_exit() const {
  send_signal(SIGTERM);
  send_signal(SIGCONT);
}

Status DaemonProcess::finish_exit(Duration timeout) const {
  if (!wait_for_exit(std::max(timeout, Duration(0)))) send_signal(SIGKILL);
  if (wait_for_exit(kKillTimeout)) return {};
  return make_error(ErrorCode::kTimeout, "the process in {} does not exit", identity_.pid_file.string());
}

Status DaemonProcess::check_running() const {
  if (!wait_for_exit(0s)) return {};
  return make_error(ErrorCode::kIoError, "the process for {} has exited; {} ends with:\n  {}", identity_.last_argument,
                    identity_.log_file.string(), read_last_record(identity_.log_file, '\n'));
}

Status run_program(std::vector<std::string> arguments) {
  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, arguments[0].c_str(), nullptr, nullptr, make_argument_vector(arguments).data(), environ);
  if (error != 0) return make_system_error(error, "cannot run " + arguments[0]);
  int status = 0;
  if (waitpid(pid, &status, 0) == pid && status == 0) return {};
  return make_error(ErrorCode::kIoError, "`{}` has failed", fmt::join(arguments, " "));
}

}  // namespace hlfs
