#include "event_loop/process_status.h"

#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <fstream>
#include <sstream>

namespace hlfs {
namespace {

constexpr uint64_t to_mask(int signal_number) { return uint64_t{1} << (signal_number - 1); }

// The default action of every other signal terminates the process.
constexpr uint64_t kNonfatalSignals = to_mask(SIGCHLD) | to_mask(SIGCONT) | to_mask(SIGURG) | to_mask(SIGWINCH) |
                                      to_mask(SIGSTOP) | to_mask(SIGTSTP) | to_mask(SIGTTIN) | to_mask(SIGTTOU);
// The bits of a wait status that hold the terminating signal.
constexpr int kExitSignalMask = 0x7f;
constexpr uint32_t kExitingFlag = 0x4;  // PF_EXITING in the kernel's sched.h.
// The fields of /proc/PID/stat are counted from the one after the command's name.
constexpr int kFieldsBeforeFlags = 6;
constexpr int kFieldsBeforeUserTime = 11;
constexpr int kFieldsBeforeExitCode = 49;

std::string read_process_file(pid_t thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread_id, name)), text, '\0');
  return text;
}

std::istringstream read_stat_fields(pid_t thread_id, std::string_view name, int skipped_count) {
  const std::string text = read_process_file(thread_id, name);
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped_field;
  for (int index = 0; index < skipped_count; ++index) fields >> skipped_field;
  return fields;
}

// Reads the exit code of the whole process, which is 0 without the permission to trace it. Blocks during execve.
bool has_exit_signal(pid_t thread_id) {
  int exit_code = 0;
  read_stat_fields(thread_id, "stat", kFieldsBeforeExitCode) >> exit_code;
  return (exit_code & kExitSignalMask) != 0;
}

// complete_signal turns a fatal signal into SIGKILL only if it dumps no core and no other signal is pending.
uint64_t get_fatal_signals(const ProcessStatus& status) {
  // A tracer can discard any other signal, and no other one ends a core dump.
  if (status.get_mask("TracerPid") != 0 || status.get_mask("CoreDumping") != 0) return to_mask(SIGKILL);
  return ~(status.get_mask("SigBlk") | status.get_mask("SigIgn") | status.get_mask("SigCgt") | kNonfatalSignals);
}

// exit_group and execve also end the other threads in this way.
bool has_thread_sigkill(const ProcessStatus& status) { return (status.get_mask("SigPnd") & to_mask(SIGKILL)) != 0; }

}  // namespace

ProcessStatus::ProcessStatus(pid_t thread_id) : text_(read_process_file(thread_id, "status")) {}

// The kernel escapes newlines in the command's name, which is the only text that the process chooses.
std::string_view ProcessStatus::get_value(std::string_view field) const {
  const std::string label = fmt::format("\n{}:\t", field);
  const size_t position = text_.find(label);
  if (position == std::string::npos) return {};
  const std::string_view remainder = std::string_view(text_).substr(position + label.size());
  return remainder.substr(0, remainder.find('\n'));
}

std::vector<uint32_t> ProcessStatus::get_numbers(std::string_view field) const {
  std::vector<uint32_t> numbers;
  std::istringstream value{std::string(get_value(field))};
  for (uint32_t number = 0; value >> number;) numbers.push_back(number);
  return numbers;
}

uint64_t ProcessStatus::get_mask(std::string_view field) const {
  const std::string_view value = get_value(field);
  uint64_t mask = 0;
  std::from_chars(value.data(), value.data() + value.size(), mask, 16);
  return mask;
}

// execve closes files after the other threads have ended, and before it maps the new program.
bool ProcessStatus::is_in_execve() const { return get_numbers("VmExe") == std::vector<uint32_t>{0}; }

uint32_t read_process_id(pid_t thread_id) {
  const std::vector<uint32_t> ids = ProcessStatus(thread_id).get_numbers("Tgid");
  return ids.empty() ? 0 : ids.front();
}

ProcessorTime read_processor_time(pid_t thread_id) {
  int64_t user_ticks = 0;
  int64_t system_ticks = 0;
  read_stat_fields(thread_id, fmt::format("task/{}/stat", thread_id), kFieldsBeforeUserTime) >> user_ticks >>
      system_ticks;
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  return {user_ticks * tick, system_ticks * tick};
}

bool is_process_killed(pid_t thread_id) {
  const ProcessStatus status(thread_id);
  const uint64_t pending = (status.get_mask("SigPnd") & ~to_mask(SIGKILL)) | status.get_mask("ShdPnd");
  const std::vector<uint32_t> code_size = status.get_numbers("VmExe");
  // An exiting thread releases its address space before it closes its files, and handles no further signal.
  if (code_size.empty()) return (pending & to_mask(SIGKILL)) != 0 || has_exit_signal(thread_id);
  if ((pending & get_fatal_signals(status)) != 0) return true;
  return has_thread_sigkill(status) && (status.is_in_execve() || has_exit_signal(thread_id));
}

bool is_thread_exiting(pid_t thread_id) {
  uint32_t flags = 0;
  read_stat_fields(thread_id, "stat", kFieldsBeforeFlags) >> flags;
  return (flags & kExitingFlag) != 0;
}

bool is_being_killed(pid_t thread_id) {
  return has_thread_sigkill(ProcessStatus(thread_id)) || is_process_killed(thread_id);
}

}  // namespace hlfs
