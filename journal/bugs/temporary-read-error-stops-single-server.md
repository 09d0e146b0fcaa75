# One temporary bad read kept a single server's shard closed
Status: fixed

- **Found by:** a model. The documents had only a caveat, without a test.
- **Symptom:** After one failed read of the rows, the server exited. At every later start that shard stayed closed, although its files were
  intact, until an operator deleted the file `CORRUPT`.
- **Cause:** Only a rebuild from a peer removed that file.
- **Fix:** If corrupt rows stay closed for 5 s, the server verifies every block of a marked database from the device, and removes the mark if
  all are intact. It repeats that during at most a tenth of the time. A replica whose peers answer is rebuilt at once, as before.
- **Test:** `test_damaged_state.py::test_single_server_continues_after_a_temporary_read_error`. It also checks that damaged rows stay closed.
- **Cost:** Repeated reads of rows that stay damaged. A device whose reads fail intermittently stops a single server each time.
