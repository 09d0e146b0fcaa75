# The calls of a killed job took effect after its retry

Status: fixed

- **Found by** two tester models.
- **Symptom.** A job was killed and reaped, and its retry on another mount rewrote and synced the output. Without any fault, the
  job's buffered blocks then landed in that file in 8 of 10 rounds. After a partition its write or truncation did, and so could
  its unlink or rename.
- **Cause.** The mount canceled the requests of a killed process, also the FLUSH of its exit, but kept sending its writes. TCP
  delivered a canceled request after any delay, and a server executed requests of any age.
- **Fix.** The exit waits while the file's writes advance. After 3 s without progress they are discarded, unless a running process
  has buffered writes in that file too. Each copy of a change expires 2 s after it was sent, on the leader's clock
  (`RequestExpiry`), and a killed process ends only after its canceled requests have expired. The router repeats an expired
  request that is still awaited, with a longer lifetime. A payload above 16 KiB can be slow for good reasons, so its request is
  [renewed](killed-large-write-arrives-later.md).
- **Test.** `test_faults_killed_jobs.py`; `RequestExpiryTest`.
- **Cost.** In an outage a killed process needs up to 2 s to end, and 6 s for each file with buffered writes, which are then lost.
  A client's first change after a leader change takes one more round trip. Requests have three more fields, and the inode of a
  written file about 10 more bytes. The mount reads `/proc` once for each writer of a file. Speed was not measured.
- **Rejected.** Waiting for the outcome makes a process unkillable in an outage. A truncation generation misses a retry that
  overwrites in place, and a condition on the data version alone starves concurrent writers.
- **Later change.** The discard lost returned writes, and [was removed](../killed-writers.md).
