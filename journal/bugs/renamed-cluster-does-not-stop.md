# `cluster stop` of a renamed directory stops nothing

Status: fixed

**Found by** a tester model.

**Effect.** It exited with 0, and the servers kept running.

**Cause.** A process was recognized only by the path in its command line.

**Fix.** A process that has the data directory open is recognized too.

**Test.** `test_server_addresses.py::test_renamed_cluster_stops`.

**Cost.** None.
