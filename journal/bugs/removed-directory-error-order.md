# A call with two errors reports another one than a local file system

Status: open

**Found by** `test_mount_reference.py`, which then converted the error and so hid the difference. CI later found the second form.

**Effect.** Another mount removes or moves a directory that this one holds. Two errors then apply to a call, POSIX allows either, and the call has no effect.

| Call | Mount | Local file system |
|---|---|---|
| `link` of a directory, or `rename` of `file/`, into the removed directory | `EPERM`, `ENOTDIR` | `ENOENT` |
| `rename` of its new ancestor onto a file in the moved directory | `ENOTDIR` | `EINVAL` |
| `rename` of a file in the moved directory onto its new ancestor | `EISDIR` | `ENOTEMPTY` |

**Cause.** The kernel tests its own flag for a removed directory and its own tree (`lock_rename`), and then the types of the operands
(`vfs_link`, `may_delete`), before it sends a request. A late mount has updated neither. No fix was attempted.

**Test.** `test_mount_outdated_directories.py::test_removed_target_directory_precedes_the_type_of_the_source` and
`test_new_ancestor_precedes_the_types_of_the_operands`. The random comparison reports each occurrence as an expected failure, after it has
verified on the local file system that the mount's error applies. It first knew only the removed directory, and its expected failure
ended the child process of `test_faults_mounts.py` with an error.
