# `hlfs put -r` of one special file reads it
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A symlink to `/dev/null` became an empty file, and the command waited for the writer of a FIFO.
- **Cause:** A single source was taken for a stream despite `-r`.
- **Fix:** With `-r`, only `-` and the paths of the command's own descriptors are streams.
- **Test:** `test_file_commands_errors.py::test_recursive_put_does_not_read_a_special_file`.
- **Cost:** None.
