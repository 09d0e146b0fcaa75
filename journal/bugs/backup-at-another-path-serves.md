# A backup that is restored to another path serves an old state

Status: fixed

**Found by** a tester model, as the remainder of [an earlier fix](restored-directories-adopt-former-member.md).

**Effect.** A data directory was restored to a new disk's mount point. It gave a reinstalled former member its id, and the two
served the old root.

**Cause.** The name of the `.last-map` file depended on the data directory's path, so the server did not find its record.
Another `--listen` value had the same effect.

**Fix.** The record has two copies. One is named by the listen address, for an empty server. The other is named by the server id.

**Test.** `test_last_map_record.py::test_backup_with_other_server_options_does_not_serve`.

**Cost.** A second small synced file for each stored map, 300 ms after the first; not measured.
