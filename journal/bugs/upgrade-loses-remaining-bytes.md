# After an upgrade during a rebalance, `remaining_bytes` is 0
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `rebalance status` reported 0 remaining bytes while 147 files of 1 MiB had yet to move. The ETA was right.
- **Cause:** The status sums the sizes that are recorded when files are queued. Release 0.1.0 recorded none.
- **Fix:** For a shard whose state has queued files but none of the newer estimates, the status multiplies their count by the shard's
  mean file size. The ETA omits these bytes, as the measured rates do.
- **Cost:** None. A shard that queues further files after the upgrade, or adopts another layout, counts only the recorded sizes, so
  its figure is still too low until the older files have moved.
- **Test:** `test_upgrade_during_rebalance.py`, on a cluster that release 0.1.0 wrote (`queued_moves_fixture.py`).
- **Attempts:** None failed. An exact figure would need a migration of the queued files' rows.
