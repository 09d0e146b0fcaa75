// Preloaded, it prolongs the critical sections of function-local statics and of name lookups, which widens their races
// with fork().
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cstdint>
#include <mutex>

namespace {

constexpr useconds_t kDelayMicroseconds = 30'000;

// Models the resolv_conf lock, which glibc takes during a lookup and again at the exit of that thread.
constinit std::mutex resolver_mutex;

void hold_resolver_mutex() {
  const std::scoped_lock lock(resolver_mutex);
  usleep(kDelayMicroseconds);
}

struct ResolverState {
  ~ResolverState() { hold_resolver_mutex(); }
};

}  // namespace

extern "C" {

int acquire_guard(int64_t* guard) asm("__cxa_guard_acquire");
int get_address_info(const char* name, const char* service, const addrinfo* hints,
                     addrinfo** entries) asm("getaddrinfo");

int acquire_guard(int64_t* guard) {
  const int is_acquired = reinterpret_cast<decltype(&acquire_guard)>(dlsym(RTLD_NEXT, "__cxa_guard_acquire"))(guard);
  if (is_acquired != 0 && gettid() != getpid()) usleep(kDelayMicroseconds);
  return is_acquired;
}

int get_address_info(const char* name, const char* service, const addrinfo* hints, addrinfo** entries) {
  if ((hints->ai_flags & AI_NUMERICHOST) == 0) {
    thread_local const ResolverState kState;
    hold_resolver_mutex();
  }
  return reinterpret_cast<decltype(&get_address_info)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, entries);
}
}
