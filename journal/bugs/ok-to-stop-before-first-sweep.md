# `ok-to-stop` counts a restarted server that has not checked its blobs

Status: fixed

A tester model saw `hlfs server ok-to-stop` succeed while a restarted peer with one disk still lacked a blob file.

**Cause.** `BlobSweeper::is_checking` covered the first sweep only on a server with blob directories or a full disk.

**Fix.** It covers every replica that starts with log entries or rows.

**Test.** `test_first_sweep.py::test_ok_to_stop_waits_for_the_first_sweep_of_a_peer`.

**Cost.** After a restart, the status shows `BLOBS_MISSING` until the server has listed its blob files, so `hlfs status --wait` and a
rolling restart take longer. Not measured. Requests do not wait for the sweep.
