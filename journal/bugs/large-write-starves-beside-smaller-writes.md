# A write of 4 MiB did not return while smaller writes kept the buffer full
Status: fixed

- **Found by:** a tester model. [The limit on collected parts](divided-writes-exceed-buffer-limit.md) introduced it.
- **Symptom:** beside 80 writers of about 1 MiB on a slow link, the write returned only when they stopped, after 60 s.
- **Cause:** a smaller waiter took each released reservation, so 4 MiB were never free.
- **Fix:** writes queue at a mutex, and only its holder waits for bytes. A write keeps its position across timeouts.
- **Test:** `test_mount_write_reservations.py::test_large_write_is_not_starved_by_smaller_writes`.
- **Cost:** a small divided write waits behind a larger one, for at most 2 s unless the buffer is full. Speed was not measured.
