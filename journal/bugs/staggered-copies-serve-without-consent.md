# Copies from different times serve after their restore, and lose files

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Each of four servers was copied in turn after a SIGKILL, as by disk snapshots at different times. After the restore, the status was healthy and the repair
  succeeded, but 14 of 100 older hard links were gone. 26 and 33 of 1,200 new files returned another file's content.
- **Cause:** Each shard elects its newest copy in an ordinary term, as after a power loss. The shards are then from different times, and the older ones repeat file ids.
- **Fix:** [`hlfs cluster restore`](../history-id.md). The witness reveals the copies, and they wait for the command, which raises every term and rebuilds the names.
- **Remainder:** On disks of 256 MiB, which retain no moved file, 13 and 14 of the 100 files were in neither newest copy. The command lists their names. On 8 GiB it restored all. It does not search the older copies.
- **Test:** `test_rolling_backup.py::test_restore_does_not_become_healthy_without_older_hard_links`.
- **Earlier guess:** A server cannot tell such a restore from a restart, so the shards would have to record each other's positions.
