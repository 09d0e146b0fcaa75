# On a user's mount, `O_CREAT` stalls for 2 s after another mount's chmod and rename

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The mount knows `1.tmp`, and another one runs `chmod 664 1.tmp; mv 1.tmp 1`. Then `echo b >> 1` took 2 s.
- **Cause:** Without root, the mount makes the kernel store a changed mode by opening the node's last known path. The lookup of the former name
  waited for the directory's lock, which the caller's `O_CREAT` holds.
- **Fix:** For such an open the mount first asks a server, and omits the path if the name no longer refers to the file.
- **Test:** `test_mount_reads_beside_name_changes.py::test_open_with_o_creat_does_not_stall_after_a_remote_chmod_and_rename`.
- **Cost:** One more lookup in an open with `O_CREAT` that meets a changed mode or owner.

[Other forms](user-mount-refresh-waits-for-directory-lock.md) remain.
