# `cp` over a program kills its processes on other mounts

Status: open

**Found by** a tester model.

**Symptom.** A job runs a program from one mount, and `cp NEW tool` on another exits with 0. The job dies of SIGBUS. On its own mount and on ext4, `cp` fails
with `ETXTBSY`.

**Cause.** Only the local kernel counts executions. The mount uses `kExecuteFlag` only for the permission check, so the file's home permits the truncation,
which invalidates the program's pages.

**Proposed fix.** Register executions like shared locks, and refuse truncations and opens for writing meanwhile.

**Test.** `test_mount_shared_files.py::test_program_survives_an_overwrite_on_another_mount`.
