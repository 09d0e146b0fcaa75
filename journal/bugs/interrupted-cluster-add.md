# An interrupted `cluster add` cannot be repeated

Status: fixed

**Found by** a tester model.

**Effect.** The repetition added the servers twice, or failed and left a server that `cluster stop` did not find.

**Cause.** Each call appended new addresses, and a signal could arrive between the start of a process and its pid file.

**Fix.** A file records the first new id until the addition has finished. Termination signals wait for the pid file; SIGKILL
cannot.

**Test.** `test_server_addresses.py::test_interrupted_addition_can_be_repeated`.

**Cost.** None.
