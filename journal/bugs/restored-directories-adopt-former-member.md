# Restored data directories serve an old state with a reinstalled former member

Status: fixed

**Found by** a developer model, as the remainder of [the second cluster](old-disk-forms-second-cluster.md).

**Effect.** The data directories of two of three former voters, or of one of two, were restored. They gave the emptied last one its
former id, served old names, and acknowledged writes that were then lost.

**Cause.** Only a former sole server and a removed one kept anything outside the data directory.

**Fix.** Every server writes the version of its stored map to a `.last-map` file in its witness directory. With an older map it gives
no id to an empty server. It still recovers with other disks, so a restore of all servers needs no further step.

**Test.** `test_former_members.py::test_restored_data_directories_do_not_serve_with_a_reinstalled_former_member`.

**Cost.** One small synced file for each stored map, at most every 300 ms and on another thread; not measured. A deliberate restore
beside an empty server needs `hlfs cluster recover`.

**Rejected.** An empty server could refuse maps below its own record. If only it had stored the last version before a power loss,
the map group could then never recover.

**Remainder.** [Whole machines](former-configuration-serves.md) that are restored with that file.
