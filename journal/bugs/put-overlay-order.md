# `put -r BASE/. UPDATE/.` keeps a random mix
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** Files that both sources have came from either, with exit status 0.
- **Cause:** All sources were copied concurrently.
- **Fix:** If a source has the form `SOURCE/.`, the sources are copied in order. A hard link is made only to a first copy that has not
  been replaced since.
- **Test:** `test_file_commands.py::test_later_source_replaces_the_files_of_an_earlier_one`.
- **Cost:** Such sources do not overlap in time.
