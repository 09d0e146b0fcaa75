# `fstat` directly after a `write` gave the former size
Status: fixed

- **Found by:** a tester model. [Storing the parts of each write together](mount-write-is-divided.md) introduced it.
- **Symptom:** after a write that ended at an invalid address, or one of 6 MiB with `ulimit -f` at 8 MiB, `fstat` lacked its last parts. So
  did a read with `O_DIRECT`.
- **Cause:** the mount expected further parts, and stored the others only after it had noticed the end of the call.
- **Fix:** no part of a call above 4 MiB is collected. `GETATTR` waits for the collected parts of an extension before it reads the
  attributes, as `LOOKUP` does. A direct read waits for the parts of a call that has ended.
- **Tests:** `test_mount_collected_writes.py::test_fstat_includes_a_write_that_has_returned` and `test_direct_read_includes_a_short_write`.
- **Cost:** not measured.
