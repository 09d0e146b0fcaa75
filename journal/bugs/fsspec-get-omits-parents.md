# fsspec's `get` does not create the parents of a file

Status: fixed

- **Found by:** a developer model, with the test of [`maxdepth`](fsspec-copy-ignores-maxdepth.md) and fsspec 2026.9.
- **Symptom:** `get(directory, new_directory, recursive=True, maxdepth=1)` raised `FileNotFoundError`.
- **Cause:** That release omits the directories from such a copy, because its `get_file` creates parents. The `get_file` of an
  [earlier fix](fsspec-get-truncates-target.md) did not.
- **Fix:** It creates them once the source is open, with every release of fsspec.
- **Test:** `test_python_copies.py::test_get_creates_the_parents_of_a_file`.
- **Cost:** One local `stat` for each file.
