# An fsspec `mv` overtakes a transaction's write through a symlink
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a transaction's write through a symlink to `../file`, `mv` of that file published its old content.
- **Cause:** The symlink's target was compared without normalization.
- **Fix:** It is normalized.
- **Test:** `test_fsspec_patterns.py`.
- **Cost:** None.
- **Failed attempt:** The tester also reported that a `with` block directly after `start_transaction` ends that transaction. Making the
  block a savepoint broke `with filesystem.start_transaction():`, which makes the same calls. fsspec's own file systems end it too, so
  that stays.
