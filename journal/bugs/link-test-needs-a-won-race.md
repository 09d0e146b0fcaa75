# A test of links failed when all of its links overlapped an rmdir
Status: fixed

- **Found by:** CI.
- **Symptom:** `test_links_of_descriptors_with_equal_paths_link_their_files` failed, because none of its 400 links succeeded.
- **Cause:** The test was wrong. It removes the target's directory 3 ms after each mkdir, and a link of a replaced file takes about 12 ms. On an idle
  machine 0 to 12 of the 400 links succeeded, and none in 3 of 18 cases. In a run with recorded times, each of 397 `ENOENT` results overlapped the
  directory's absence, and without the rmdir all 400 links succeeded. The test had passed on loaded machines.
- **Fix:** The 400 links are unchanged. The test then makes 20 pairs of links, and the second of each pair has no concurrent rmdir and must succeed.
- **Failed attempts:** None.
- **Test:** `test_mount_refused_calls.py::test_links_of_descriptors_with_equal_paths_link_their_files`.
- **Cost:** 40 more links in each case.
