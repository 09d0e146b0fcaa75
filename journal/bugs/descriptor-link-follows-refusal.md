# A link of a descriptor was taken for the repetition of another descriptor's link
Status: fixed

- **Found by:** a tester model that checked [the earlier fix](link-follows-refusal.md).
- **Symptom:** While another mount recreated the target's directory, 109 of 2,400 calls of `linkat` with the descriptor of a replaced file linked
  the replacement.
- **Cause:** A repetition was recognized by its path arguments. They are equal for different files with `AT_EMPTY_PATH`, or with a reused
  descriptor number in `/proc/self/fd`.
- **Fix:** A request with another node is a repetition only if the thread has looked up that node since the refusal. A lookup by a system call
  with other registers or paths ends the refusal. [Unreadable calls](unreadable-link-follows-refusal.md) keep a narrower case.
- **Failed attempts:** Recognizing descriptors by their paths (empty, `/dev/fd`, `/proc/*/fd`). A second tester model used a path relative to a
  descriptor of `/proc/self/fd`, and 54 of 600 calls linked the replacement. Ending the refusal only at calls that change no name: a third one
  looked the file up with a failing `link`, `mkdir` or `rename`.
- **Test:** `test_mount_refused_calls.py::test_links_of_descriptors_with_equal_paths_link_their_files`, and
  `test_link_paused_resolution.py::test_link_of_a_descriptor_after_a_failed_name_change_links_its_file`.
- **Cost:** After a refused link, each lookup of the repetition reads its system call. Not measured.
