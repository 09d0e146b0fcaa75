# Without a map group, `cluster recover` lets a shard serve that has lost writes

Status: fixed

Found by a developer model from the code, and reproduced in the simulator. Two of the map group's three members were down, and two members of a shard had empty disks. The command
failed, but had already revived that shard. It served without a repair of its names, and with the former `recovery_count`, so it could repeat lost data versions.

**Cause.** The command skipped the marking of shards if half of the map group's members were down, so that the files would not depend on that group.

**Fix.** That exception is deleted. A shard that may lose writes is recovered only once the map marks it. The others need no map group, as before.

**Remainder.** An old machine image with its old witness files looks like a current disk, so its shard counts as losing nothing. Its versions can repeat until a `cluster recover` reaches the map group.

**Test.** `LossyRecoveryTest.ShardThatLosesWritesWaitsForTheMapGroup`.

**Cost.** Such a shard stays down until servers, which may be empty, run at the addresses of the map group's members. The command's error asks for that.
