# A failed write of `.replaced-log` stops the witness

Status: fixed

Found by a model from the code, and reproduced in a unit test. While that file could not be replaced, as on a full disk, the server wrote neither `.progress` nor `.last-map`.
A backup from that time would not be recognized after a restore, although the progress is overwritten in place and needs no space.

**Cause.** `write_update` returned at its first error.

**Fix.** It attempts all writes. A `.replaced-log` that cannot be replaced is deleted, because it may list shards in which the replaced log is no longer current.

**Test.** `WitnessDirectoryTest.FailedWriteOfReplacedLogSkipsNoOtherRecord`.
