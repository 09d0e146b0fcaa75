# An export deletes the referent of a relative symlink that leaves its mount

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The cluster's `latest` is `../../../export/genome`, which on a mount leads out of it and into the export's target. `sync --delete` removes `genome`, and exits with 0.
- **Cause:** A relative symlink of the cluster is resolved within the cluster, whose root is its own parent. So it seems to dangle. An operand `hlfs:PATH` names no mount point from which it could be resolved.
- **Fix:** For each hlfs mount of this machine, the guard counts whether the symlink's `..` names leave it, and resolves the remainder from the mount point's parent.
- **Rejected:** Resolving each relative symlink through a mount would cost a lookup for each, fail with a failed mount, and not find the symlinks of a snapshot.
- **Limit:** The count takes every other name of the text for a directory. Without a mount on this machine, the symlink resolves only on another one.
- **Test:** `test_sync_removals.py::test_export_keeps_the_referent_of_a_symlink_that_leaves_its_mount`.
