# `cluster restore` drops acknowledged files that a cold backup contains

Status: fixed

Found by a tester model. Five servers stopped 8 s apart under writes. The restore of their cold backup succeeded, and 68 to 72 files gave
`ENOENT`.

**Cause.** The plan ranked a log's role before its position. The last two voters can be metadata members, so an excluded holder's old log
won.

**Fix.** The longest log continues unless it references blobs that no server has ([design](../restore-postcondition.md)).

**Test.** `test_incomplete_copies.py::test_restore_keeps_writes_that_only_the_last_two_voters_have`.

**Cost.** None for a cold backup whose quorum has equal logs. Otherwise one `open` for each blob of each log that is tried.
