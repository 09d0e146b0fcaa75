# The late write of a library client overwrites its retry's synced output
Status: fixed

- **Found by** a model that reviewed the [write fence](../write-fence.md).
- **Symptom.** A job that uses the library is paused for 20 s with a buffered write. Its retry rewrites the file, and the first job then overwrites that without an error.
- **Cause.** Only a write under a delegation had a fence, and the home recorded changes only for the holders of one.
- **Fix.** Each write has a fence. The home records all changes that follow one of another client, and a creation counts as a change. A client that has neither created
  nor changed a file waits for the commit of its first write at an offset. A write also [checks for a pause](library-write-after-stopped-clocks-is-refused.md) that has stopped the clocks.
- **Wrong guess.** The first version refused the slow upload of a healthy client after another one's truncation. A client whose renewals have had no gap now repeats such a write.
- **Second wrong guess.** As on a mount, the home first stored the bytes that no later change had replaced. Seed 3293 showed that no order of the calls explains this: a read between
  the changes had seen none of the write. Such a write is now refused as a whole.
- **Rejected.** A delegation for library clients would add a release to each large file, and make opens wait for a paused script. Retaining a write after its timeout would store it
  after `flush` or `close` has reported it as failed; unlike a mount's, a library's caller always receives that error.
- **Cost.** That commit, that check, and the creator's id in the inode of a file that is created with its content.
  A write that an outage has delayed for 10 s also gets `EIO` if another client's change of its bytes overtakes it. The checkers of histories accept that error, without an effect, only after such a delay.
- **Limit.** The first appends to another client's file are fenced only if that file has had two writers. They replace no bytes.
- **Tests.** `WriteFenceTest.RetryKeepsItsOutputAfterThePauseOfALibraryClient`, `OvertakenWriteOfALibraryClientIsRefusedAsAWhole` and `LibraryWriteAfterAPauseWithStoppedClocksIsStored`.
