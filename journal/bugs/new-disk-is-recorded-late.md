# A server can start without a disk that was mounted just before
Status: fixed

- **Found by:** one CI run on a loaded machine.
- **Symptom:** A server moved onto a disk of its own, and was killed within seconds. Without that disk it then kept running on the
  directory below the mount point, instead of exiting.
- **Causes:**
  1. The start installed the stored map, read further files, and only then set the filter that checks the disk. A newer map that the
     clock synchronization fetched in between passed unchecked, and also counted as stored. 1 of 40 runs of the scenario failed so:
     the first start was refused, and the second was not.
  2. The first guess is a bug too: the map leader recorded the disk only at its next poll, when shards already used it.
- **Fix:** The map and the filter are set without a suspension in between. No shard uses a new mount point before the map records it.
- **Test:** `test_missing_disk.py`, one test for each cause.
- **Cost:** After a disk is mounted over a data directory, that server's shard replicas wait for the map leader's next poll.
