# Each blocked writer of 4 MiB held 9 MiB outside the buffer's limit
Status: fixed

- **Found by:** a tester model. [Storing the parts of each write together](mount-write-is-divided.md) introduced it.
- **Symptom:** with 160 writers and a paused server, the mount used 1,169 MiB. It now uses 526 MiB.
- **Cause:** the collected parts counted toward no limit.
- **Fix:** a write reserves its length out of 64 MiB before its first part is acknowledged. It continues without a reservation after 2 s
  unless the client's buffer is full, because the holders can wait for a page that it has locked, or for one unreachable shard.
- **Test:** `test_mount_collected_writes.py::test_blocked_writers_keep_the_memory_of_a_mount_bounded`.
- **Cost:** usually at most 16 writes of 4 MiB are collected at once. The time was not measured.
