# fsspec's `get` and `copy` write several sources to one name

Status: fixed

- **Found by:** a tester model, with fsspec 2026.9.
- **Symptom:** `get(["a/counts", "b/counts"], "archive/")` and `copy` kept only the last file, without an error.
- **Cause:** That release keeps only the base names of a list, and does not compare the targets.
- **Fix:** Both raise `FileExistsError` before any change, as `put` and [`mv`](fsspec-mv-overwrites-sources.md) do.
- **Test:** `test_python_copies.py::test_list_with_equal_base_names_loses_no_file`. With fsspec 2022.11, it also passes without the fix.
- **Cost:** None.
