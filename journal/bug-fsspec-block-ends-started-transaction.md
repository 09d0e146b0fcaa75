# An fsspec transaction ends early, or misses a conflict through a symlink
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A `with` block after `start_transaction` committed the outer transaction. After a write through a symlink to `../file`,
  `mv` of that file published its old content.
- **Cause:** Only `with` blocks counted as outer transactions, and the symlink's target was compared without normalization.
- **Fix:** A block in any transaction is a savepoint, and the target is normalized.
- **Test:** `test_fsspec_patterns.py`.
- **Cost:** None.
