# A new owner gets EPERM on a descriptor that predates a remote `chown`
Status: open

Found by a model that read `fuse_do_setattr` while [making `default_permissions` unconditional](bug-mount-skips-permission-checks.md), which introduced it.
`fchmod`, `fchown` and `futimens` fail until the next lookup or `fstat` of the file, and change nothing.

**Cause.** `setattr_prepare` compares the caller with the stored owner and sends no request first. No notification sets an owner.
The former owner passes that check, and the mount refuses it. Undoing the change would restore security holes, which are worse.

**Test.** `test_mount_mode_changes.py::test_new_owner_changes_the_mode_through_an_older_descriptor`.
