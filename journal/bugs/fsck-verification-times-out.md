# `fsck --verify-content` times out on a slow disk

Status: fixed

A tester model found it in the code, and the simulator reproduced it.

**Cause.** Each of up to 32 concurrent requests named 128 blobs. A server with 24 replicas could have to read 12 GiB within one timeout
of 5 minutes. A request for unreferenced files listed many partitions, each of which waited behind those reads.

**Fix.** A request names 4 blobs, which limits that to 512 MiB. A request for unreferenced files starts no further partition after 10 s.
The first change alone did not pass the test.

**Test.** `SlowVerificationTest.NoRequestTimesOutOnASharedSlowDisk`.

**Cost.** One round trip for every 4 blobs of a shard. Not measured.
