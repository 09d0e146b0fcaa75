# One full disk and one crash stopped a shard for good
Status: fixed

A tester model filled one of three disks in plain use, and then killed another server. Listings and deletions failed, and no command helped.

**Cause.** The full follower acknowledged nothing after the first blob that did not fit, and every commit now needed it.

**Fix.** It passes committed entries without their blobs, which a majority has, and its sweep fetches them later. An uncommitted entry still needs
its blobs, so an acknowledged write always has two copies. From the first deferral on, the replica does not count as a complete copy for `ok-to-stop` or for
the removal of a member. The first version spent half of the reserve on committed blobs, and then had none for the uncommitted one.

**Tests.** `FailingDiskTest.GroupWithAFullFollower*` and `.FullFollowerThatHasCaughtUp*`.

**Cost.** After a restart, a replica counts for a member's removal only after its first sweep; not measured.

**Limit.** If another program has used the reserve too, the follower cannot store an uncommitted blob, and the shard waits for space or for the other server.
New uploads [wait until their timeout](upload-waits-beside-full-follower.md).
