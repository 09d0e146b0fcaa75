// OpenSSL has no fork handlers, and frees its state at exit while other threads may use it.
#pragma once

namespace hlfs {

// Must exist during every call of OpenSSL. It delays fork(), whose child would inherit OpenSSL's held locks. Guards may
// nest.
class OpenSslGuard {
 public:
  OpenSslGuard();
  OpenSslGuard(const OpenSslGuard&) = delete;
  OpenSslGuard& operator=(const OpenSslGuard&) = delete;
  ~OpenSslGuard();
};

// Waits for all guards to end, and blocks every later one forever. For the exit of a process that has initialized
// OpenSSL before it loaded this code, and whose OPENSSL_cleanup therefore runs.
void block_openssl_calls();

}  // namespace hlfs
