# The removals of `filesystem.get_mapper()` hide errors and take other keys

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** `clear()` and `pop()` returned normally although the removal had failed, and `del` raised `KeyError`. `clear()` of the missing
  root `store[1]` removed `store1`. `clear()` of a root that is a symlink replaced the symlink and left the keys in its directory.
- **Cause:** fsspec's `FSMap` calls `rm`, which expands patterns, inside a bare `except`.
- **Fix:** `get_mapper` returns a subclass that removes literal names, resolves the root, and raises every error.
  `fsspec.get_mapper(url)` [cannot use it](fsspec-url-mapper-hides-errors.md).
- **Tests:** `test_fsspec_mapper.py`.
- **Cost:** `clear()` of the file system's root raises `EINVAL`; it did nothing before.
- **Remainder:** A tester model found that `delitems(["sample[1]"])` removed `sample1`, and that `mapper["sample[1]"]` and `pop` returned a dictionary of other
  keys. These and `getitems` now use literal names too (`test_missing_key_is_no_pattern`).
