# `open` with `O_CREAT` gets `ESTALE` while another mount recreates a symbolic link
Status: open

- **Found by:** a tester model.
- **Symptom:** Another mount keeps unlinking a name and creating it as a symbolic link. 12 of 8,966 opens of it failed with `ESTALE`, without an effect.
- **Cause:** The link appears between the kernel's lookup and `FUSE_CREATE`. `fuse_create_open` accepts only a regular file, and only the kernel can follow
  the link, so the mount refuses the call. `do_filp_open` repeats it once, and the race can recur in that repetition.
  By the code, an unreadable `link` into a directory that is being recreated can [also be refused twice](repeated-link-fails.md).
- **Also seen:** Under faults, tester models got `ESTALE` without an effect from a readable `link` into a recreated directory (twice),
  and from `linkat` of a descriptor (three times in 306,179 calls of all kinds). [One cause of that](link-is-refused-twice.md) is fixed.
- **Attempts:** None was built. The name would have to stay locked from the repetition's lookup to its `FUSE_CREATE`.
- **Test:** `test_mount_replaced_operands.py::test_open_of_a_recreated_symlink_gets_no_estale`, an expected failure.
