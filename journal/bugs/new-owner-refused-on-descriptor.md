# A new owner gets EPERM on a descriptor that predates a remote `chown`
Status: open

Found by a model that read `fuse_do_setattr` while [making `default_permissions` unconditional](mount-skips-permission-checks.md), which introduced it.
`fchmod`, `fchown` and `futimens` failed until the next lookup or `fstat` of the file, and changed nothing.

**Cause.** `setattr_prepare` compares the caller with the stored owner and sends no request first. No notification sets an owner.
The former owner passes that check, and the mount refuses it. Undoing the change would restore security holes, which are worse.

**Partial fix.** `fchown` of a file other than a directory first asks for `security.capability`, and the mount stores the owner during that request if it can read
the caller's system call. For the other calls, each scan of `/proc` compares the owner of a held file with its lease or the latest renewal of its handle.

**What remains.** The calls fail until that scan, which took 7 and 10 s on a loaded machine. That is a refusal without an effect, but the kernel selects its errno.

**Why no exact fix is possible** (Linux 6.1.197). `chmod_common` and `vfs_utimes` reach `setattr_prepare` without a request, also after an invalidation of the attributes.
Only `fuse_change_attributes_common` stores an owner, from a reply; none of the six notifications calls it. So a mount that is paused during the `chown` cannot act before the check.
`fuse_do_setattr` skips the check only without `default_permissions`. That was the earlier design, and it failed: the kernel then skips other checks too.
A `chown` that waits for the running mounts would shorten the window for them. It was not built, because the servers do not know which mounts hold a file.

**Tests.** In `test_mount_mode_changes.py`: `test_new_owner_changes_the_mode_through_an_older_descriptor` (expected to fail),
`test_new_owner_changes_the_group_through_an_older_descriptor` and `test_kernel_learns_the_new_owner_of_an_idle_descriptor`.
