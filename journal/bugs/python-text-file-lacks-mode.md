# A text file of `hlfs.Client.open` has no `mode`

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `client.open(path, "w").mode` raised `AttributeError`.
- **Cause:** `io.TextIOWrapper` has no such attribute. The built-in `open` adds it to each instance.
- **Fix:** So does `open_file`. The text files of fsspec's `open` stay without it, like those of its local file system.
- **Test:** `test_python.py::test_text_file_has_the_mode_of_the_built_in_open`.
- **Cost:** None.
