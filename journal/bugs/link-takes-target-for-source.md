# `link` got ENOENT if its target had just been a link of the same file

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Two mounts linked one name to one target and unlinked it, while the source was being replaced. 3 of 14,376 links of files and 73 of
  14,795 links of symbolic links failed with ENOENT.
- **Cause:** The revalidation of the target found the source's file, and the mount took that latest name for the source.
- **Fix:** The target's name is never taken for the source.
- **Test:** `test_link_paused_resolution.py::test_link_ignores_a_target_that_was_briefly_a_link_of_its_source`. It failed in one of two runs before the fix.
- **Cost:** None.
