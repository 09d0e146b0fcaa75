# `hlfs get` to a descriptor's path replaces the redirected file
Status: fixed

- **Found by:** a tester model.
- **Symptom:** `{ hlfs get /file /dev/fd/1; echo later; } >>log` replaced `log`, and the later output went to the unlinked file.
- **Cause:** Only `/dev/stdout` was recognized. Other paths were followed through `/proc` to the file's name.
- **Fix:** A target whose final symlinks pass through `/proc/PID/fd` is written through that descriptor, or refused if it is another
  process's.
- **Test:** `test_file_commands_streams.py`.
- **Cost:** None.
