# The removals of `fsspec.get_mapper(url)` hide errors

Status: fixed

- **Found by:** a developer model, during the [fix of `filesystem.get_mapper()`](fsspec-mapper-removals.md).
- **Symptom:** `clear()` returns normally although `rm` has raised, and the keys remain. The other symptoms of that bug have the same cause:
  a missing key such as `sample[1]` is a pattern, so its read or removal takes `sample1`.
- **Cause:** The function constructs fsspec's own `FSMap` for every file system, whose removals call `rm` inside a bare `except`.
- **Attempts:** The override of `get_mapper` is not called, and no exception passes that `except`. A patch of `FSMap` at the import of hlfs
  was rejected, because it would change the other file systems of the process. Even a `BaseException` of `rm` is hidden. A subclass of `str` from
  `_strip_protocol` was tried as the mark of a literal name, but `FSMap` formats each key into a plain `str`. The fix belongs in fsspec.
- **Test:** `test_fsspec_mapper.py::test_mapper_of_a_url_raises_the_error_of_clear`, an expected failure.
- **Later fix:** A hook in `FSMap.__new__` returns the subclass for hlfs, and `FSMap` for other file systems. The test passes.
