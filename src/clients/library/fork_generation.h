#pragma once

#include <cstdint>

namespace hlfs {

// Higher in a child than in each of its ancestors. Its process id can be one of theirs, as in another PID namespace.
uint64_t get_fork_generation();

}  // namespace hlfs
