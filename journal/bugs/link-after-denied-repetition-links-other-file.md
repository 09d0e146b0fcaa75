# After a denied link, the link of a deleted file's descriptor links another file
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A caller outside the mount's PID namespace links a name while another client replaces it and removes the directory's write permission. It gets `EACCES`.
  It then opens that name, the file is replaced again, and it links the descriptor to the same target. In 41 of 917 rounds the target became a link of the replacing file.
  Without the denied link, none of 365 did, and the call failed with `ENOENT`.
- **Cause:** The kernel denies the repetition of the first link without a request, so the mount [keeps its refusal](unreadable-link-follows-refusal.md) and takes the second link for that repetition.
- **Not tried:** End the refusal when the mount reports a mode that denies the link.
- **Test:** `test_mount_refused_calls.py::test_link_of_a_deleted_file_fails_after_a_denied_link`, an expected failure.
