# A child that is forked during its parent's first connection hangs
Status: open

- **Found by:** a tester model.
- **Symptom:** One thread creates the first client of a process while another one forks. The child's first call can then wait forever.
- **Cause:** The child inherits a held lock: the guard of a function-local static (`get_registry`, `EventLoop::get_machine_id`), or
  with host names the `resolv_conf` lock of `getaddrinfo`.
- **Why it is open:** No fix was attempted yet. The statics can be initialized when the library is loaded, and `fork` can wait for a
  name lookup.
- **Test:** `test_early_fork.py`, an expected failure. It uses numeric addresses.
