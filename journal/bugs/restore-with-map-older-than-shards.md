# `cluster restore` never finishes if a shard's copy is newer than every stored map

Status: fixed

Found by a tester model. The last copy was taken within a second of a new layout table. Each attempt failed with "shard 4 does not have the
table of epoch 2 yet".

**Cause.** A server stores a map up to a second after its replicas have acted on it.

**Fix.** If a shard has adopted an epoch that the restored map lacks, the command repeats the newest table under a higher one. The lost
tables count as dropped.

**Test.** `RestoreTest.CopyThatIsAheadOfEveryStoredMapContinues`.

**Cost.** In that case, every directory is updated once.
