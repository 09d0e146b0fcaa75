#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"

namespace hlfs {

// One reading of /proc/`thread_id`/status. Every field is empty or 0 if the thread does not exist.
class ProcessStatus {
 public:
  explicit ProcessStatus(pid_t thread_id);

  // For fields with decimal numbers, such as "Groups".
  std::vector<uint32_t> get_numbers(std::string_view field) const;
  // For fields with a hexadecimal number, such as "CapEff".
  uint64_t get_mask(std::string_view field) const;
  bool is_in_execve() const;
  std::string_view get_value(std::string_view field) const;

 private:
  std::string text_;
};

struct ProcessorTime {
  Duration user{};
  Duration system{};
};

// Returns zeros if the thread does not exist. Blocks while its process closes files in execve.
ProcessorTime read_processor_time(pid_t thread_id);

// Whether a signal is terminating the thread's process, or will do so as soon as the thread leaves the kernel. False if
// the thread does not exist.
bool is_process_killed(pid_t thread_id);

// Also true if the thread's system call never returns because another thread has called exit_group or execve.
bool is_being_killed(pid_t thread_id);

// Whether the thread has begun its exit, for any reason. That precedes the release of its address space and its files.
bool is_thread_exiting(pid_t thread_id);

// Returns 0 if the thread does not exist.
uint32_t read_process_id(pid_t thread_id);

}  // namespace hlfs
