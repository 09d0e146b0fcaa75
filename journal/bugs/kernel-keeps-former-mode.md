# The kernel checks a mode that another mount has replaced
Status: fixed

Found by a tester model. After a remote append and `chmod`, `execve` got a false `EACCES` while other processes polled the file, and
another user reopened an `O_PATH` descriptor of a file with mode 600.

**Cause.** `fuse_change_attributes` discards a reply that any other update of the inode has overtaken, and the mount provokes that to protect the
kernel's size. `fuse_permission` then uses the stored mode.

**Fix.** When a reply has another mode or owner than the previous one, a thread of the mount refreshes the inode and reads the kernel's values back, until they are
the new ones. Other replies for that node wait as well, so they cannot overtake it. If the mount cannot reach the inode, it repeats the
kernel's check in each request that opens or changes something.

**Tests.** `test_path_descriptor_is_reopened_by_the_current_mode` and `test_current_mode_applies_while_other_processes_poll_the_file`.

**Cost.** One more round trip after each remote change of a cached inode's mode or owner.
