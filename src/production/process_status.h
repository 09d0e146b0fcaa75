#pragma once

#include <sys/types.h>

namespace hlfs {

// Whether SIGKILL is pending for the thread or for its process. The kernel marks every signal that terminates a process
// as a pending SIGKILL of each of its threads. False if the thread does not exist.
bool is_being_killed(pid_t thread_id);

}  // namespace hlfs
