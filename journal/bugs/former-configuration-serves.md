# Old disks and a reinstalled former member serve an old state

Status: open

**Found by** a developer model, as the remainder of [the second cluster](old-disk-forms-second-cluster.md).

**Effect.** All other voters of a former configuration return as old images, witness directories included: two of three, or one
from the time of two servers. A server without a writable witness directory needs only an old disk.
The last one was removed, is empty, and has no witness file of its removal. Until they reach a current server, they serve old
names and acknowledge writes that are then lost.

**Cause.** Their disks and messages equal those of a restart with one lost disk, which must recover without an operator.

**No fix.** Compare two runs. In the first, all servers lose power when the images are taken, one loses its disk, and they restart: they must serve.
In the second, the cluster changes its members, and those machines return in the same states, cut off from the current ones. A server acts only on its
disks, its messages and its clock. The first two are equal in both runs, and a longer outage in the first makes the clocks equal. So any rule that stops the
second run also stops the first. Only state outside the machines, such as an operator's consent to each such restart, could separate them.
A running client that has seen a later state of such a shard [is refused](client-outlives-restore.md).

**Check of the proof.** Confirmed by a second model for images with their witness files, with two premises that the proof leaves implicit:

- In the first run the empty server has lost its witness directory too, as a replaced machine has. If only a lost data disk had to catch up without an operator, a rule could wait for one
  whenever the empty voter has no `.last-map` file. That would stop the second run only if the removed server was reinstalled completely, and no run with images of all voters.
- The server reads nothing that a hypervisor changes when it restores an image, such as a VM generation id. Such an input would reveal some images, but not those of physical machines.

It has a gap for a server without a writable witness directory. Its old disk does equal a restart, but no promise requires that server to serve. Refusing to vote without a witness would close
that case, and make a failed system disk cost a voter.

**Refused since.** An old data directory with a current, an empty or a missing witness directory [counts as having lost its log](../history-id.md),
so the group waits for the operator. The earlier test used an empty one, and the proof above did not apply to it: a data directory can record that it had a witness file.

**The refusal that remains possible** is to let no empty voter complete a restart of its group without the operator. It would end the automatic
catch-up of one lost disk after a power loss. Images of all voters would still serve, because they equal a plain restart.

**Workaround.** Exclude the witness directory from machine images, or empty it before the server starts.

**Test.** `test_former_members.py::test_disk_from_the_time_of_two_servers_does_not_serve_with_the_reinstalled_other_one`, an expected failure for `restored`.
