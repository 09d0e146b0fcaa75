# A link of a descriptor was taken for the repetition of another descriptor's link
Status: fixed

- **Found by:** a tester model that checked [the earlier fix](bug-link-follows-refusal.md).
- **Symptom:** While another mount recreated the target's directory, 109 of 2,400 calls of `linkat` with the descriptor of a replaced file linked
  the replacement.
- **Cause:** A repetition was recognized by its path arguments. They are equal for different files with `AT_EMPTY_PATH`, or with a reused
  descriptor number in `/proc/self/fd`.
- **Fix:** If the refused call had an empty path, or one in `/dev/fd` or `/proc/*/fd`, only a request with the same node is its repetition.
  Other paths that lead to a descriptor belong to [an open bug](bug-unreadable-link-follows-refusal.md).
- **Test:** `test_mount_refused_calls.py::test_links_of_descriptors_with_equal_paths_link_their_files`.
- **Cost:** None in a link that is not refused.
