// How many threads a process adds to its event loop, by the number of processors that it may use.
#pragma once

#include <algorithm>
#include <thread>

namespace hlfs {

inline unsigned get_processor_count() { return std::thread::hardware_concurrency(); }

// With fewer processors, a thread that takes system calls from an event loop would compete with it or with its callers.
inline bool has_spare_processors() { return get_processor_count() >= 8; }

inline unsigned get_default_bulk_thread_count() { return std::clamp(get_processor_count() / 2, 2U, 6U); }

}  // namespace hlfs
