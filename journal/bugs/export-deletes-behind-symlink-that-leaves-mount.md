# An export deletes the referent of a relative symlink that leaves its mount

Status: open

- **Found by:** a tester model.
- **Symptom:** The cluster's `latest` is `../../../export/genome`, which on a mount leads out of it and into the export's target. `sync --delete` removes `genome`, and exits with 0.
- **Cause:** A relative symlink of the cluster is resolved within the cluster, whose root is its own parent. So it seems to dangle. An operand `hlfs:PATH` names no mount point from which it could be resolved.
- **Not tried:** Resolving such a symlink from each local mount of the cluster.
- **Test:** `test_sync_removals.py::test_export_keeps_the_referent_of_a_symlink_that_leaves_its_mount`, which is expected to fail.
