#pragma once

#include <mutex>
#include <thread>
#include <utility>

namespace hlfs {

// fork() waits for this mutex.
std::mutex& get_thread_start_mutex();

// For the threads of the client library. glibc's pthread_create frees the thread-local blocks of a reused stack before
// it clears their pointers, so the child of a concurrent fork() would free them again.
template <class Function>
std::jthread start_thread(Function function) {
  const std::scoped_lock lock(get_thread_start_mutex());
  return std::jthread(std::move(function));
}

// Use it instead of detach(). glibc's pthread_detach reads the thread's descriptor after it has let the thread free it,
// so the thread waits for the end of that call.
template <class Function>
void start_detached_thread(Function function) {
  const std::scoped_lock lock(get_thread_start_mutex());
  std::thread([function = std::move(function)]() mutable {
    std::unique_lock(get_thread_start_mutex()).unlock();
    function();
  }).detach();
}

}  // namespace hlfs
