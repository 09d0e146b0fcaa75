# A killed client's delayed name change could follow a read of a link count or of a directory's times

Status: fixed

- **Found by** the developer model of [the confirmation of changes](delayed-request-follows-retry.md), as a case that it left.
- **Symptom.** A library program or a mount was killed while the network delayed its name change. Another client then read the file's link count through
  another name, or the directory's times. Within the request's lifetime of 2 s the change still executed, so a link count of 2 became 1 although no other client ran.
- **Cause.** `list_changed_subjects` omitted the link count and the times that follow from a name change, so reading them caused no confirmation.
  A `stat` also overtook a link that was undecided or uncommitted.
- **Fix.** A link, unlink or rename counts as a change of its file, and a rename also reserves the file that it replaces. The collection of a
  directory's times counts as an access to its listing. A read of a file's attributes waits for the name changes that were proposed before it,
  including provisional ones, which a recovery commits without a confirmation.
- **Later.** Further fixes cover [the attributes that a change returns](change-overtakes-undecided-link.md) and [answers about directories](delayed-name-change-follows-rmdir.md).
- **Test.** `test_faults_late_link_count.py`; eight cases of `DelayedChangeTest`, with slow servers, crashes and a growth;
  `UndecidedLinkBlocksReadsButNoOtherLink` and `ReadOfTheLinkCountWaitsForTheRecovery`, which replace two tests that expected the earlier count.
- **Review of the changed tests,** by another model. Two had become weaker. `UndecidedLinkBlocksReadsButNoOtherLink` gave a deferred entry the time to be
  written, so the mutation `reveal-out-of-order` passed it; the power fails at once again. `HardLinkRaceTest` had lost the order in which the unlink precedes the lookup, which
  has its own case again. `RenamedDirectoryIsNotCached` also checks the returned name now. The wait of a `stat` masks the former `lease-during-rename-abort`, so that
  mutation removes both protections. `recovery-permits-reads` replaces `recovery-unlocks-early`, which changes no answer, and `stat-overtakes-undecided-link` is new.
- **Cost.** A name change of a file that other clients use, or in a directory whose times they read, needs a confirmation and commits serially. A client that pauses at
  that moment delays the users of that file by up to 2 s. The first link to a shard that has stopped answering delays its `stat` by up to 3 s. In simulated time, the median link took 3.0 instead of 2.2 ms, and the
  p99 of mutations was 4.1 instead of 4.0 ms (`simulated_growth --servers 12 --added-servers 4 --shards-per-server 2 --clients 16 --workers 256 --rate 3000 --preload 1000`, one seed).
  Real throughput was not measured.
