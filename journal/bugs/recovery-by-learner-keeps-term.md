# A recovery that elected an excluded learner repeated file ids

Status: fixed

- **Found by:** a tester model.
- **Symptom:** One voter was empty and the other restored from an older backup. After `cluster recover` and a clean fsck, 21 to 27 of 1,200 new files had the id of
  an older file and returned its content, and 30 to 47 creates left their directory's mtime unchanged.
- **Cause:** `force_recovery` raised the term only if it ended a wait, and not if it only accepted a lost voter. So [the ids](recovery-repeats-file-ids.md) got no offset.
- **Fix:** Both cases raise the term.
- **Test:** `test_repeated_log_indexes.py::test_recovery_that_elects_an_excluded_learner_repeats_no_file_id`.
- **Cost:** Such a recovery skips file ids, as the others do, also if it loses nothing.
- **Failed attempts:** None.
