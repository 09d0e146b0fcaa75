#include "network/close_on_fork.h"

#include <pthread.h>
#include <sys/socket.h>

#include <mutex>
#include <unordered_map>

namespace hlfs {
namespace {

constinit std::mutex cookies_mutex;

// By descriptor. An item outlives its socket, whose cookie the kernel never reuses.
std::unordered_map<int, uint64_t>& get_cookies() {
  static auto& cookies = *new std::unordered_map<int, uint64_t>;  // Threads may connect during exit().
  return cookies;
}

// Returns 0 if `descriptor` is no socket.
uint64_t read_cookie(int descriptor) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  return getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

void close_inherited_sockets() {
  for (const auto& [descriptor, cookie] : get_cookies()) {
    if (cookie != 0 && read_cookie(descriptor) == cookie) close(descriptor);
  }
  cookies_mutex.unlock();
}

[[gnu::constructor(102)]] void register_fork_handlers() {
  pthread_atfork([] { cookies_mutex.lock(); }, [] { cookies_mutex.unlock(); }, close_inherited_sockets);
}

}  // namespace

Result<FileDescriptor> create_close_on_fork_socket(const std::function<Result<FileDescriptor>()>& create_socket) {
  const std::scoped_lock lock(cookies_mutex);
  HLFS_TRY_ASSIGN(FileDescriptor socket, create_socket());
  get_cookies()[socket.get_value()] = read_cookie(socket.get_value());
  return socket;
}

}  // namespace hlfs
