# Old disks and a reinstalled former member serve an old state

Status: open

**Found by** a developer model, as the remainder of [the second cluster](bug-old-disk-forms-second-cluster.md).

**Effect.** All other voters of a former configuration return with old disks: two of three, or one from the time of two servers.
The last one was removed, is empty, and has no witness file of its removal. Until they reach a current server, they serve old
names and acknowledge writes that are then lost.

**Cause.** Their disks and messages equal those of a restart with one lost disk, which must recover without an operator.

**No complete fix.** A witness file on every server would cover a restored data directory, but not a reinstalled machine. It was not built.

**Test.** `test_former_members.py::test_disk_from_the_time_of_two_servers_does_not_serve_with_the_reinstalled_other_one`.
