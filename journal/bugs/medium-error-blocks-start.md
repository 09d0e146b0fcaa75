# A bad sector in the log kept a server from starting

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** Each start ended with "No data available" instead of rebuilding the log.
- **Cause.** A direct read reports a medium error as `ENODATA`. The disk layer recognized only `EIO`, and mapped `ENODATA` to the error of a missing
  extended attribute.
- **Fix.** `is_unreadable_data_error` names the errors of devices and corrupt file systems, for all readers.
- **Test.** `test_full_and_unreadable_disks.py`, with `ENODATA`.
