# One follower's hung disk stalls the uploads of its shards

Status: fixed

**Found by** a tester model.

**Symptom.** A follower's data disk hangs while a write of 64 KiB arrives every 250 ms. The writes wait until the arrivals end, 87 s in one run. Other load
shortens that to 5 s, and a hung blob disk costs 10 s. With three voters they take 0.1 s.

**Cause.** `BlobUploader::is_copy_expected` uses `progress_times`, which has one time for each peer. Each new upload refreshes it, so older uploads get no
substitute. `accepts_uploads` ignores `declines_leadership`.

**Fix.** The follower measures it. While any client's upload has waited 1 s for a disk of its server, each of its `AppendReply`s has `has_stalled_upload`, and the
leader starts substitutes at once. It starts none on a server that has a stalled upload itself, unless fewer than three transfers are left.

**Rejected, without a build.** A deadline for each transfer at the leader: it cannot tell a slow link from a hung disk, further copies make a slow link slower,
and every upload would still wait 1 s. `declines_leadership` follows only after 4.5 s, and not for a blob disk or a slow disk.

**Result.** In the first form, the longest of 160 writes took 1.1 s. With a hung blob disk the longest of 80 took 1.0 s, and 1.1 s with one that needs 0.4 s for each request.

**Cost.** While a disk's queue exceeds 1 s, the blobs of that server's shards get a fourth copy for a time.

**Test.** `MetadataMemberTest.HolderWithHungDiskHasSubstituteWhileFurtherUploadsArrive`;
`test_hung_disks.py::test_upload_beside_a_hung_follower_finishes_while_further_uploads_arrive`.
