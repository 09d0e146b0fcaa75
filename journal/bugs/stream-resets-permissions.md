# `hlfs put -` makes a private file readable by everyone
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A stream over a file of mode 600 left the mode 644, unlike `cat >FILE` and `cp /dev/stdin FILE`.
- **Cause:** A stream has no mode to copy, and its temporary file always had 644.
- **Fix:** The temporary file gets the permission bits, owner and group of the file that it replaces, before any content.
- **Test:** `test_file_commands_streams.py::test_stream_keeps_the_permissions_of_the_replaced_file`.
- **Cost:** Up to two more requests for each stream (not measured).
