# `link` gets ENOENT for a name that always exists

Status: open

- **Found by:** a tester model.
- **Symptom:** Two processes of one mount link a name onto which another mount keeps renaming files and symbolic links. 7 of 3,354 iterations got
  ENOENT, in one run with server faults and without a control run.
- **Cause** (not confirmed): Probably the kernel sees a link count of 0 for the replaced file that it has resolved, and `vfs_link` fails without
  a request. An [earlier fix](bug-repeated-link-fails.md) added this case to [the kernel's limits](../docs/posix.md); whether it caused it is unknown.
- **Attempts:** No fix was attempted, for lack of time.
- **Test:** `test_mount_link_limits.py::test_link_of_a_replaced_name_gets_no_enoent`, an expected failure. It injects no faults, and has not reproduced the bug in two runs.
