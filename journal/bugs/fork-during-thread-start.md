# A fork during the start of a client corrupts the child's heap
Status: fixed

- **Found by:** repeated runs of the integration tests, once.
- **Symptom:** A forked child aborted at its first call with `double free or corruption`, while another thread of its parent created
  clients.
- **Cause:** glibc's `get_cached_stack` frees the thread-local blocks of a reused stack, and clears their pointers afterwards. The
  child of a fork in between reuses that stack and frees them again.
- **Fix:** `fork` waits while the library starts a thread. Threads that the application starts have the same race in any program.
- **Test:** `test_library_process.py::test_forked_child_connects_beside_handshakes_of_its_parent`, with a delay in those frees. About
  half of the children then aborted.
- **Cost:** One mutex for each thread start.
- **Failed attempts:** 21,000 forks did not reproduce it, nor did the delay alone, because malloc's thread caches hide the repeated
  free.
