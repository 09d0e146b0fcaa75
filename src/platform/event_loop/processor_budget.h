// How many threads a process adds to its event loop, by the number of processors that it may use.
#pragma once

#include <sched.h>

#include <algorithm>

namespace hlfs {

// Unlike std::thread::hardware_concurrency(), this follows the affinity of the thread.
inline unsigned get_processor_count() {
  cpu_set_t processors;
  // The call fails only on a machine with more processors than the set holds.
  return sched_getaffinity(0, sizeof(processors), &processors) == 0 ? CPU_COUNT(&processors) : CPU_SETSIZE;
}

// With fewer processors, a thread that takes system calls from an event loop would compete with it or with its callers.
inline bool has_spare_processors() { return get_processor_count() >= 8; }

// With two or three processors, the threads for disks and bulk data use those that the event loop leaves.
inline unsigned get_default_protocol_thread_count() {
  return get_processor_count() < 4 ? 1 : std::min(get_processor_count(), 8U);
}

inline unsigned get_default_bulk_thread_count() { return std::clamp(get_processor_count() / 2, 2U, 6U); }

}  // namespace hlfs
