# A new owner gets EPERM on a descriptor that predates a remote `chown`
Status: fixed in part

Found by a model that read `fuse_do_setattr` while [making `default_permissions` unconditional](mount-skips-permission-checks.md), which introduced it.
`fchmod`, `fchown` and `futimens` failed until the next lookup or `fstat` of the file, and changed nothing.

**Cause.** `setattr_prepare` compares the caller with the stored owner and sends no request first. No notification sets an owner.
The former owner passes that check, and the mount refuses it. Undoing the change would restore security holes, which are worse.

**Partial fix.** `fchown` of a file other than a directory first asks for `security.capability`, and the mount stores the owner during that request if it can read
the caller's system call. For the other calls, each scan of `/proc` compares the owner of a held file with its lease or the latest renewal of its handle.

The calls failed until that scan, which took 7 and 10 s on a loaded machine.

**Fix.** A `chown` is announced like [a directory's move](getcwd-after-failover.md), and returns once the mounts have refreshed their kernels. For a directory, those are the holders of its leases.
For a file, they are the clients that renew a handle of it, and the last two that accessed it within a second, because a handle's first renewal follows 500 ms after the open.

**Cost.** 1.6 to 2.3 ms instead of 0.5 to 0.9 for a file that another mount has open (six runs of 100 each, at a load average of 130), and 300 ms if that mount does not answer.
A file that no other client uses needs no message. Each recorded access takes 8 more bytes.

**Two later fixes.** A tester model got `EPERM` on a mount that had just created the file (40 of 40), because a create recorded no access. That of an empty file now does; its first write did so anyway.
It also got it if the other mount had written before its `fchown`: 37 of 80 rounds after the first fix. That write invalidates the attributes, so the kernel discarded the refresh.
The mount now repeats a discarded one, and 0 of 160 rounds failed. If the creator is paused, each `chown` within a second of the create waits 300 ms: 40 files took 1.1 s in all.

**What remains.** The calls fail until the scan on a mount that does not answer for 300 ms. The home also misses a mount until its next renewal: after a failover or a move of the
file, and if two other clients have accessed the file since an open of the last 500 ms. To register each open would cost a request. That is a refusal without an effect, but the kernel selects its errno.

**Why no exact fix is possible** (Linux 6.1.197; `fs/fuse/dir.c`, `inode.c` and `dev.c`, and the same in 6.12.124). `chmod_common` and `vfs_utimes` reach `setattr_prepare` without a request, also after an invalidation of the attributes.
Only `fuse_change_attributes_common` stores an owner, from a reply; no case of `fuse_notify` calls it. So a mount that is paused during the `chown` cannot act before the check.
`fuse_do_setattr` skips the check only without `default_permissions`. That was the earlier design, and it failed: the kernel then skips other checks too.

**Tests.** In `test_mount_mode_changes.py`: `test_new_owner_changes_the_mode_through_an_older_descriptor`, `test_new_owner_changes_the_mode_through_the_descriptor_of_a_create`, `test_new_owner_changes_the_mode_on_a_mount_that_was_paused` (expected to fail),
`test_new_owner_changes_the_group_through_an_older_descriptor` and `test_kernel_learns_the_new_owner_of_an_idle_descriptor`. In the simulator: `NameRaceTest.RemoteChown*`.
