# An unlinked FIFO or `O_PATH` file keeps its former mode for other callers

Status: fixed

- **Found by:** a tester model, as the remainder of [a fix](unlinked-file-keeps-former-mode.md).
- **Symptom:** On a mount without root, after another mount's `chmod 444` and unlink, `access("/proc/PID/fd/N", W_OK)` succeeds for another process or an
  untraceable holder.
- **Cause** (from reading): Only the caller's descriptors are searched, and `add_alias_entry` refuses a node that has no open handle.
- **Fix:** `add_alias_entry` fetches the attributes of such a node, so the mount reaches it by a temporary name. That also serves callers outside its PID namespace.
- **Test:** `test_mount_unlinked_modes.py::test_other_process_gets_the_mode_of_an_unlinked_path_descriptor`.
