# A held directory that another mount has moved gives ESTALE through `/proc/self/fd`

Status: fixed

- **Found by:** a tester model's check of recorded calls, in 17 of 1,418 such calls.
- **Symptom:** A mount holds a descriptor of `a/d`. While it is late, another one moves `d` to `b/d`. `stat` or `chmod` of `/proc/self/fd/N` gave ESTALE.
- **Cause:** A path that enters the mount in an unknown way may contain `..` in a symbolic link of another file system, so the mount refused a directory with an
  outdated parent. The kernel's repetition reached the same node through the descriptor.
- **Fix:** A call whose only path is `/proc/PID/fd/N`, `/proc/PID/cwd` or `/dev/fd/N` follows no `..`, and needs no confirmed parent.
- **Test:** `test_mount_name_limits.py::test_procfs_link_of_a_moved_directory_has_attributes`.
- **Cost:** Three pattern comparisons, only for a directory with an outdated parent. Not measured.
- **Failed attempts:** None.
