# `hlfs mount` succeeded without a mount

Status: fixed

- **Symptom.** With `-o max_read=N`, the command succeeded, and later writes went to the local disk.
- **Cause.** It returned after `mount(2)`, and libfuse then refused `FUSE_INIT`.
- **Fix.** It returns after the reply to `FUSE_INIT`, and fails if the session ends before that.
- **Rejected.** Supporting `max_read`: the mount's handling of reads is tested only with the default size.
- **Test.** `test_mount_lifecycle.py::test_bad_arguments_are_reported`.
