# A second `put -r` detaches hard links
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** After a repeated copy of unchanged files, names that had been linked to the first copies referred to other files.
- **Cause:** Every existing target was replaced.
- **Fix:** A target with several names stays if its mode, modification time and every byte equal the source's. A changed file still
  replaces only the name, so that a published link keeps its content.
- **Test:** `test_file_commands.py::test_repeated_copy_keeps_the_other_links_of_an_unchanged_file`.
- **Cost:** One more lookup for each regular file. Not measured.
