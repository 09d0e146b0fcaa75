# `get` to standard output exited with 0 although its output was lost

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `hlfs get FILE - > MOUNT/out` on a full cluster left an empty file, without a message.
- **Cause:** A mount, like NFS, reports a buffered write's error at `close`, which no command checked.
- **Fix:** `get` checks the close of a duplicate of its stream, and every command that of standard output.
- **Test:** `test_faults_write_errors.py::test_command_reports_the_loss_of_its_output`.
- **Cost:** Two system calls.
