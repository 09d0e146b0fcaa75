# Synchronous appends to an unavailable shard delayed other divided writes by 2 s
Status: fixed

- **Found by:** a tester model. [The limit on collected parts](divided-writes-exceed-buffer-limit.md) introduced it.
- **Symptom:** while 16 appends of 4 MiB with `O_SYNC` waited for one shard, each divided write to another shard took 2 s.
- **Cause:** an append kept its reservation during its flush, although the client's buffer already counted the data.
- **Fix:** it releases the reservation before the flush.
- **Test:** `test_mount_write_reservations.py::test_blocked_synchronous_appends_do_not_delay_buffered_writes`.
- **Cost:** such appends keep a second copy of their data, which only the buffer's limit of 256 MiB bounds.
