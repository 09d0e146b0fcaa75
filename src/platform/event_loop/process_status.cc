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
// The kernel's PF_EXITING and PF_SIGNALED.
constexpr uint64_t kSignaledExitFlags = 0x4 | 0x400;
// The fields of /proc/PID/stat between the command's name and the flags.
constexpr int kFieldsBeforeFlags = 6;
constexpr int kFieldsBeforeUserTime = 11;

std::string read_process_file(pid_t thread_id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", thread_id, name)), text, '\0');
  return text;
}

std::istringstream read_stat_fields(pid_t thread_id, int skipped_count) {
  const std::string text = read_process_file(thread_id, fmt::format("task/{}/stat", thread_id));
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped_field;
  for (int index = 0; index < skipped_count; ++index) fields >> skipped_field;
  return fields;
}

// The signal is no longer pending while the thread closes its files.
bool is_exiting_after_signal(pid_t thread_id) {
  std::istringstream fields = read_stat_fields(thread_id, kFieldsBeforeFlags);
  uint64_t flags = 0;
  return fields >> flags && (flags & kSignaledExitFlags) == kSignaledExitFlags;
}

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

ProcessorTime read_processor_time(pid_t thread_id) {
  int64_t user_ticks = 0;
  int64_t system_ticks = 0;
  read_stat_fields(thread_id, kFieldsBeforeUserTime) >> user_ticks >> system_ticks;
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  return {user_ticks * tick, system_ticks * tick};
}

// complete_signal turns a fatal signal into SIGKILL only if it dumps no core and no other signal is pending.
bool is_being_killed(pid_t thread_id) {
  const ProcessStatus status(thread_id);
  const uint64_t pending = status.get_mask("SigPnd") | status.get_mask("ShdPnd");
  uint64_t fatal =
      ~(status.get_mask("SigBlk") | status.get_mask("SigIgn") | status.get_mask("SigCgt") | kNonfatalSignals);
  // A tracer can discard any other signal, and no other one ends a core dump.
  if (status.get_mask("TracerPid") != 0 || status.get_mask("CoreDumping") != 0) fatal = to_mask(SIGKILL);
  return (pending & fatal) != 0 || is_exiting_after_signal(thread_id);
}

}  // namespace hlfs
