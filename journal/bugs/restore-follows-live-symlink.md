# `snapshot restore` copied another file than the snapshot had at that path

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** After `current` was switched from `v1` to `v2`, the restore of `MOUNT/current/genome.fa` gave `v2`. Without `TARGET`, `v1` was written
  into the live `v2`.
- **Cause.** The kernel resolved the source on the live mount.
- **Fix.** `PathOperands::resolve_path_in` walks the operand itself, and reads only the symlinks outside the mounts from the kernel. Without `TARGET`,
  the command refuses a path that leads elsewhere today.
- **Test.** `test_snapshot_restore.py`: `test_source_is_resolved_in_the_snapshot`, `test_symlink_that_left_the_mount_is_refused`.
- **Cost.** One more connection, and a few requests for each component.
