#include "common/thread_start.h"

#include <pthread.h>

namespace hlfs {
namespace {

constinit std::mutex thread_start_mutex;

[[gnu::constructor(102)]] void register_fork_handlers() {
  const auto unlock_mutex = [] { thread_start_mutex.unlock(); };
  pthread_atfork([] { thread_start_mutex.lock(); }, unlock_mutex, unlock_mutex);
}

}  // namespace

std::mutex& get_thread_start_mutex() { return thread_start_mutex; }

}  // namespace hlfs
