# A first server that is restored with its witness directory serves alone

Status: open

**Found by** a model.

**Effect.** A cluster starts with one server and grows. That whole machine, not only its data directory, returns to an image from
before the growth. If no other server reaches it, it answers new clients that
[reach no other server either](client-accepts-restored-first-server.md) from the old rows, and acknowledges their writes. It
discards them at the first contact with the cluster.

**Cause.** Every byte of that machine, and every message that it receives, equals those of a one-server cluster after a restart.

**No fix.** In one run the machine is off from the time of its image, and the cluster never grows: it must serve. In the other, the cluster grows and the image starts at
the same wall time. Disks, messages and clocks are equal for the server and for its new clients, and a timeout cannot tell an unreachable server from one that
never existed. So a rule that stops this server also stops every restart of a one-server cluster. The options that were tried are in
[raft-recovery.md](../raft-recovery.md#an-old-disk-from-the-time-of-one-voter). A cluster that is created with three servers is not affected.

**Check of the proof.** Confirmed by a second model. The image precedes the growth, so nothing that the growth writes can be in it. The clients' configurations can be equal too, because the
first run's may list servers that never start. The proof extends to images of all servers of any cluster, which equal a power loss. It assumes that the server reads no VM generation id.
It does not cover backups of 0.2.0: those equal an upgrade, which happens once, so requiring a command for it would cost no automatic restart.

**Refused since.** With an empty or missing witness directory, which the earlier test used, the server [waits for `hlfs cluster restore`](../history-id.md).
The proof holds only if the witness files are from the same instant as the data directory. The only refusal then left is an operator's consent to every restart of one server.

**Workaround.** Exclude the witness directory from machine images, or empty it before the server starts. List several servers in each client's configuration.

**Test.** `test_former_members.py::test_restored_first_machine_does_not_serve_alone`, an expected failure for `restored`.
