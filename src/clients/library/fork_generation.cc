#include "library/fork_generation.h"

#include <pthread.h>

namespace hlfs {
namespace {

constinit uint64_t fork_generation = 0;

[[gnu::constructor(102)]] void register_fork_handler() {
  pthread_atfork(nullptr, nullptr, [] { ++fork_generation; });
}

}  // namespace

uint64_t get_fork_generation() { return fork_generation; }

}  // namespace hlfs
