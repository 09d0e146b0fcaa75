# An upload waits until its timeout if one follower is full and the other is down
Status: fixed

- **Found by:** a model, in a comparison of the documents with the known issues.
- **Symptom:** with one of three servers killed and another one's disk full, each write of 1 MiB took its whole timeout of 40 s, and failed
  with `EIO`. A listing succeeded.
- **Cause:** the blob needs two copies, and `ENOSPC` needs a majority that is full. The member that was down counted as one that may still store it, however long it was down.
- **First fix:** a member that has not answered its leader for 4 minutes no longer counts. That is below the default timeout of 5 minutes. On three
  servers, the first write failed with `ENOSPC` after 240 s, later ones within 0.03 s, and writes succeeded once the member had returned.
- **Cost:** beside a full follower, a write fails with `ENOSPC` if the member would have returned in the fifth minute. With more than three servers, writes also
  fail between the fourth minute and the member's replacement, which begins after 300 s by default, although the cluster has the space. A tester model
  measured 17 of 36 writes that failed with `ENOSPC` on five servers before the replacement.
- **Second fix:** a write whose timeout ended within those 4 minutes still failed with `EIO`. The leader now refuses it with `kNoSpace` and a retry delay. The client
  repeats it as before, and returns that refusal when no time remains for another attempt. So it still waits for a reboot, and then names the cause.
- **Limit:** if another program has used the follower's reserve too, its spare log segments were used up after about 4 minutes of a waiting write,
  with and without the fix. Small writes then timed out too, also in the first 5 s after the member's return: the shard [waits for space](../../docs/internals/disk-format.md#full-disk).
- **Attempts:** the server used to return `ENOSPC` at once, which [failed writes during each restart](full-follower-enospc-on-restart.md)
  beside one full disk. A delay below the test's 15 s would do so during each reboot, because the leader cannot tell a reboot from a loss.
- **Tests:** `ExclusionTest.UploadBesideAFullFollowerLacksSpaceOnlyAfterALongOutage`. For the second fix,
  `test_full_follower_uploads.py::test_upload_beside_a_full_follower_and_a_dead_member_does_not_time_out`.
