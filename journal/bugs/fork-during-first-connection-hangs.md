# A child that is forked during its parent's first connection hangs
Status: fixed

- **Found by:** a tester model.
- **Symptom:** One thread creates the first client of a process while another one forks. The child's first call can then wait forever.
- **Cause:** The child inherited a held lock: the guard of a function-local static, the lock of `atexit`, or with host names the
  `resolv_conf` lock, which glibc takes in `getaddrinfo` and again when that thread exits.
- **Fix:** Each static of the client is gone, initialized when the library is loaded, or under a lock that `fork` waits for. `fork` also
  waits for each lookup and the exit of its thread. The thread of a waiting `flock` now comes from [`start_thread`](fork-during-thread-start.md).
- **Cost:** With a silent name server, a `fork` during a lookup waits for the resolver's timeout. The connections keep running. Not measured.
- **Not covered:** spdlog's lock, which the client holds only while it reports lost writes or a malformed frame.
- **Test:** `test_early_fork.py`.
