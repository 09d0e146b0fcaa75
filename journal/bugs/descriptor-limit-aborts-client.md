# At the descriptor limit the library aborts its application
Status: fixed

- **Found by:** tester models, in 0.1.0.
- **Symptom:** SIGABRT at the first large write, or in `connect`.
- **Cause:** The event loops of new threads treated a failed `epoll_create1` or `eventfd` as a failed check.
- **Fix:** `connect` returns the error. A bulk connection without a thread of its own uses an existing one.
- **Test:** `test_library_process.py::test_descriptor_limit_is_an_error`.
- **Cost:** None.
