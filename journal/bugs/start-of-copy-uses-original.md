# The start of a copied local cluster succeeds on the original

Status: fixed

**Found by** a tester model.

**Effect.** `hlfs cluster start COPY` exited with 0 while the original ran, and commands with the copy's configuration changed the
original.

**Cause.** Any answer at the addresses counted as a successful start.

**Fix.** `cluster start` and `cluster add` first bind the port of every server of that directory that is not running.

**Test.** `test_server_addresses.py::test_copy_of_a_running_cluster_neither_starts_nor_grows`.

**Cost.** None.
