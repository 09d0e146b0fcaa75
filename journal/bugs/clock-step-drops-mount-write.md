# After a step of the clocks back, a mount's synced writes were dropped
Status: fixed

- **Found by** a tester model. No release has the bug.
- **Symptom.** A file has had two writers. All servers restart with clocks that are 60 s earlier, and one mount overwrites four records. `fsync` succeeds, but three keep their old content.
- **Cause.** The [fence](../write-fence.md) ordered a write and a recorded change by their times alone. The home's clock jumps to the file's change time at the first write, so the others
  were late, and the old changes seemed to follow them. The [fix for library clients](library-write-vanishes-with-distant-clocks.md) had raised only their times.
- **Fix.** A write carries the `data_version` that its client knew, and each recorded change the version before it. A known change never fences a write. This replaces
  the three corrections of `buffer_time`: for library clients, for mapped stores, and in the home.
- **Limit,** by the code: a change that the writer has not heard of is still ordered by time. After a forward jump of over 10 s, that is wrong until the writer's next reply from a server that has followed it.
- **Test.** `WriteFenceTest.LateWriteReplacesKnownChangesWhoseTimesAreInTheFuture`.
