# A restore takes the copy of a server that was down for a state of the backup's time

Status: fixed

Found by a developer model from the code, and then shown in the simulator. `cluster restore` of a rolling backup lost older data without asking or listing it.

| Trigger | Effect |
|---|---|
| Three of five voters were excluded at their copies, and returned before the copies of the two metadata members | The shard continued from an excluded member's log: 13 of 60 older files were gone |
| A server was down since before a name was created, and a rename replaced that name between the copies | The name had neither of its files |
| Three of five voters were down since before a file's move | The version from before that move continued: 5 of 300 files |
| The current copies of a moved file were unreadable, and a server that was down had an earlier version | That version was imported: 6 of 100 files |

**Cause.** The command counted copies: a quorum of the longer log's voters, a majority, or all. None shows that a copy is as recent as the start of the backup.

**Fix.** `may_predate_backup` decides that for the selection of a log, for imports and for names ([design](../restore-postcondition.md#which-copies-have-every-write-from-before-the-backup)).
The first two cases now lose nothing old. The last two are listed, and need `--accept-data-loss`. A copy proves the absence of a name only if it holds the name's bucket.

**Cost.** A file that was renamed between the copies keeps both names more often. The first case needs consent if no copy has the content of later writes.

**Test.** `RestoreTest.WritesOfTwoVotersSurviveTheReturnOfTheOthersBetweenTheCopies`, `ReplacedNameTest`, `OutdatedVersionTest` and `RestoreTest.ImportFromALaggingCopyIsListed`.
