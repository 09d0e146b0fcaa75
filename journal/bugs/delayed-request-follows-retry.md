# A request that the network delayed could follow the retry of its killed client

Status: fixed

- **Found by** the developer model of the fix for [socket buffers](killed-client-request-follows-retry.md).
- **Symptom.** A program that uses the library, or a mount itself, was killed while its truncation waited in a router's queue. Its retry
  rewrote the file within the request's lifetime of 2 s, and the truncation then cut that output. Name changes and their prepares could be as late.
- **Cause.** The request arrives before the reset of its connection, and looks like that of a running client on a slow link.
- **Fix.** A change names the latest reply that its client has received from each shard involved, so the client was running after that reply.
  Leaders remember recent accesses (`AccessTable`). If no other client has accessed the file, name or listing since that reply,
  no retry can have seen the old state, and the change executes. Otherwise it reserves its subjects, asks its client, and executes only
  after an answer. Later requests wait for the reservation, at most 2 s. No clocks are compared. A new term, an evicted access, a
  lease, and a subject that has come from another shard all count as accesses. A transaction that needs an answer commits serially, so that a recovery aborts it.
  Also, a `stat` now skips an uncommitted change only if that concerns other names.
- **Later.** The link count and the times that follow from a name change became subjects in [a further fix](delayed-name-change-follows-stat.md).
- **Test.** `test_faults_late_changes.py::test_truncation_that_the_network_delays_does_not_follow_the_retry`; `DelayedChangeTest`
  (12 kinds of change, with slow servers, crashes and a growth); `SenderConfirmationTest`; `AccessTableTest`.
- **Cost.** No round trip for a change without such an access: `RoundTripTest` is unchanged. Otherwise one round trip, and a second one for a
  transaction across shards. That always applies to a rename that replaces a file and to the link of a descriptor, and to a library's
  link or rename whose target's shard it has not contacted recently. A client that pauses at that moment delays the users of that file or name by 2 s.
  A change is about 30 to 70 bytes longer, and a busy shard keeps up to 16,384 accesses, about 1 MiB. Throughput was not measured.
- **Rejected designs.** An answer for every change adds a round trip to each, and rules out the parallel commit. Refusing each change that
  follows another client's makes concurrent writers send their blocks twice.
