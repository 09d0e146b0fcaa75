#include "network/openssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

namespace hlfs {
namespace {

// Unlike std::shared_mutex, it does not starve a writer.
constexpr pthread_rwlock_t kUnlockedLock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
constinit pthread_rwlock_t openssl_lock = kUnlockedLock;
thread_local int guard_count = 0;

// OpenSSL's own cleanup of an exiting thread would take its locks without a guard.
struct ThreadCleanup {
  ~ThreadCleanup() {
    const OpenSslGuard guard;
    OPENSSL_thread_stop();
  }
};

[[gnu::constructor(102)]] void initialize_openssl() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  pthread_atfork(
      block_openssl_calls, [] { pthread_rwlock_unlock(&openssl_lock); }, [] { openssl_lock = kUnlockedLock; });
}

}  // namespace

OpenSslGuard::OpenSslGuard() {
  if (guard_count++ == 0) pthread_rwlock_rdlock(&openssl_lock);
  thread_local const ThreadCleanup kCleanup;
}

OpenSslGuard::~OpenSslGuard() {
  if (--guard_count == 0) pthread_rwlock_unlock(&openssl_lock);
}

void block_openssl_calls() { pthread_rwlock_wrlock(&openssl_lock); }

}  // namespace hlfs
