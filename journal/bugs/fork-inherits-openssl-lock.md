# A forked child hangs on an inherited OpenSSL lock
Status: fixed

- **Found by:** tester models, in 0.1.0.
- **Symptom:** A `multiprocessing` worker never returned from its first call.
- **Cause:** A client thread was in a handshake at the fork.
- **Fix:** Every OpenSSL call holds an `OpenSslGuard`, and `fork` waits until none exists.
- **Test:** `test_library_process.py::test_forked_child_connects_beside_handshakes_of_its_parent`.
- **Cost:** One shared lock for each TLS read and write. Not measured by itself.
