#include "network/host_resolver.h"

#include <pthread.h>

#include "common/event_counter.h"
#include "common/thread_start.h"

namespace hlfs {
namespace {

// The age of a lookup from which requests use the previous result. A silent name server delays a lookup by 5 s.
constexpr Duration kSlowLookupDuration = 100ms;

// Each lookup holds it for reading, and fork() for writing. New lookups do not starve the writer.
constexpr pthread_rwlock_t kUnlockedLookupLock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
constinit pthread_rwlock_t lookup_lock = kUnlockedLookupLock;

// The library's other fork handlers are registered earlier, with a priority. So fork() takes their locks after this
// one: a lookup needs start_thread, and a slow one must not stop the connections.
[[gnu::constructor]] void register_lookup_fork_handlers() {
  pthread_atfork([] { pthread_rwlock_wrlock(&lookup_lock); }, [] { pthread_rwlock_unlock(&lookup_lock); },
                 [] { lookup_lock = kUnlockedLookupLock; });
}

Failure make_thread_error(const Address& address, int error_number) {
  return make_error(ErrorCode::kUnreachable, "cannot start a thread to resolve {}: errno={}", address, error_number);
}

// glibc's resolver has locks without fork handlers. It takes one of them again when the calling thread exits, so
// `lookup_lock` is held until a separate thread has been joined.
Result<SocketAddress> run_lookup_between_forks(const HostResolver::LookupFunction& lookup_function,
                                               const Address& address) try {
  pthread_rwlock_rdlock(&lookup_lock);
  const ScopeGuard unlock_guard([] { pthread_rwlock_unlock(&lookup_lock); });
  Result<SocketAddress> result;
  start_thread([&] { result = lookup_function(address); }).join();
  return result;
} catch (const std::system_error& error) {
  return make_thread_error(address, error.code().value());
}

}  // namespace

HostResolver::HostResolver(EventLoop& loop, LookupFunction lookup_function)
    : loop_(loop), lookup_function_(std::move(lookup_function)) {
  owner_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::lock_guard lock(owner_->mutex);
  owner_->resolver = nullptr;
}

Task<Result<SocketAddress>> HostResolver::resolve_address(Address address) {
  Entry& entry = entries_[address];
  if (!entry.lookup_start_time) {
    entry.lookup_start_time = loop_.get_time();
    start_lookup(address);
  }
  const Duration remaining_duration = *entry.lookup_start_time + kSlowLookupDuration - loop_.get_time();
  if (!entry.last_address) {
    co_await entry.lookup_finished.wait();
  } else if (remaining_duration > 0s) {
    co_await wait_with_timeout(loop_, entry.lookup_finished, remaining_duration);
  }
  if (!entry.last_address) co_return Failure(entry.last_error);
  co_return *entry.last_address;
}

void HostResolver::start_lookup(const Address& address) try {
  start_detached_thread([owner = owner_, lookup_function = lookup_function_, address] {
    const Result<SocketAddress> result = run_lookup_between_forks(lookup_function, address);
    const std::lock_guard lock(owner->mutex);
    if (owner->resolver == nullptr) return;
    owner->resolver->loop_.post([owner, address, result] {
      if (owner->resolver != nullptr) owner->resolver->finish_lookup(address, result);
    });
  });
} catch (const std::system_error& error) {
  loop_.post([owner = owner_, address, error_number = error.code().value()] {
    if (owner->resolver != nullptr) owner->resolver->finish_lookup(address, make_thread_error(address, error_number));
  });
}

void HostResolver::finish_lookup(const Address& address, const Result<SocketAddress>& result) {
  Entry& entry = entries_.at(address);
  entry.lookup_start_time.reset();
  if (result) {
    entry.last_address = *result;
  } else {
    count_event<"network.host_lookup_failed">();
    entry.last_error = result.error();
  }
  entry.lookup_finished.notify_all();
}

}  // namespace hlfs
