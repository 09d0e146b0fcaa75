# A create failed with ENOSPC just after the disks were emptied
Status: fixed

- **Found by:** `test_full_cluster_reads_and_deletes`, in 1 of 7 runs and again in 1 of 16.
- **Symptom:** The status showed 60 MB free on each server and was healthy. The next create failed with `ENOSPC`.
- **Cause:** The status measures the disks. A leader decides from each replica's measurement of the last tick (50 ms), which an idle follower
  reports only every 300 ms. The status had a `DISK_FULL` problem for that interval, but that code is a warning, which `status --wait` ignores.
- **Fix:** Before a leader refuses a client for lack of space, it waits two ticks and for a round of heartbeats. If the shard is no longer full, the client repeats the request.
- **Test:** `FreedSpaceTest.CreateSucceedsAsSoonAsTheDisksHaveSpace`.
- **Cost:** Each refusal by a full shard takes 100 ms longer.
- **Wrong guesses:** The log's spare segments and the client's cached space usage. Making the status wait would have fixed only the test.
- **Limit:** A follower that has failed to store a blob counts as full until its next attempt, one lease duration later. If a majority is in that
  state, a create is refused for that long. The test met this with another seed, since it filled the disks while the followers were still fetching its filler.
