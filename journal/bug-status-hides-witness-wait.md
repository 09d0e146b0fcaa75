# The status does not report a server that its witness file blocks
Status: open

- **Found by:** a tester model.
- **Symptom:** All servers are restored from before a removal or a growth from one server, without the documented deletion of `*.witness`. The
  status shows every server up, and advises to start the members that are down. With one removed server, `status --wait` and `ok-to-stop` succeed,
  and a later join times out. 3 of 3 runs failed, and 0 of 14 with the deletion.
- **Cause:** `ReplicaSupervisor::follow_map` waits for a map of the witnessed version. It logs a warning, but reports nothing to the status.
- **Why it is open:** No fix was attempted, for lack of time.
- **Test:** `test_witness_status.py::test_status_reports_a_server_that_its_witness_file_blocks`, an expected failure. It covers the growth from one.
