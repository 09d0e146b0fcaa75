# A library write at the end of an outage is refused although it is not late
Status: fixed

- **Found by** the simulation campaign, seed 8852.
- **Symptom.** A read waited for an outage. The client's next write raced another client's hole punch, and failed with `EIO` after 13 ms. The history was linearizable.
- **Cause.** A write becomes late 10 s after its client's latest answered renewal, so this one was late from its start. The client repeated a [fenced write](../write-fence.md)
  only if its renewals had had no gap that ended after the write.
- **Fix.** A library client also repeats a write that is younger than `handle_renewal_interval`, if a reply for that file has preceded it by less than that. The result is that of a caller which was preempted for that long before its `write`.
- **Wrong guess.** The first version required no reply. A tester model showed that a client which was still cut off at its write then replaced later bytes, against the guarantee.
- **Rejected.** Counting the 10 s from the write would let it arrive after the expiry of a lock on another file that protects it.
- **Test.** `WriteFenceTest.LibraryWriteFollowsAConcurrentChangeOnlyAfterTheEndOfAnOutage`, and the seed.
