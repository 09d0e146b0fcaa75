# `snapshot restore` dropped the hard link to an unchanged reference

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** A mount had the reference open for writing, or had been killed meanwhile. The restore made a separate copy, without a message.
- **Cause.** Any write delegation, and any other data version, counted as a change. The comparison and the link were also separate calls.
- **Fix.** The restore recalls the writers, and compares the bytes if only the version differs. It checks the attributes in the link's reply, and
  undoes a link to a file that has changed. It reports a copy of a live file that had further names.
- **Test.** `test_snapshot_restore.py::test_shared_file_is_linked_if_its_content_is_equal`.
- **Cost.** A dead writer delays the restore by up to 15 s.
