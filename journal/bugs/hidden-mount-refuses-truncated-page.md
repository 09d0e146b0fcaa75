# Below a hidden mount point, a mapping of a truncated file gets SIGBUS within the file
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process has only a mapping of a file, and another file system covers the mount point. Another mount truncates the file. A load from the new last page,
  within the size, gets SIGBUS. It succeeds if the mount point is visible.
- **Cause:** The mount cannot reach the file to update the kernel's size, and refuses the `READ` [instead of returning zeros](untraceable-reader-gets-zeros.md).
- **Test:** `test_mount_truncated_reads.py::test_mapping_of_a_truncated_file_is_readable_below_a_hidden_mount_point`, an expected failure.
