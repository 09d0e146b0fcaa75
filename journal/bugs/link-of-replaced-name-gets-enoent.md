# `link` gets ENOENT for a name that always exists

Status: open

- **Found by:** a tester model.
- **Symptom:** Processes of one mount link a name and unlink their links, while another mount keeps renaming files onto that name. Four of them got
  ENOENT 54 times in 8 s.
- **Cause:** One process has resolved the name to a file. The other mount replaces it, and a second process unlinks the file's last name.
  `vfs_link` then fails at the link count of 0 without a request: in a build that changed the mount's own ENOENT to another error, all 54 remained.
  That build also showed [a bug of the mount](link-of-symlink-gets-enoent.md), which is fixed.
- **Second case:** [the cost of another fix](followed-link-links-symlink.md). It has no test of its own.
- **Why it is open:** The mount is not asked, so it cannot refuse the call. Keeping the count of a deleted file above 0 would suppress
  `IN_DELETE_SELF` ([options](../fuse-nodes.md)). The same workload fails on ext4, in 3 of 3 runs.
- **Test:** `test_mount_link_limits.py::test_link_of_a_replaced_name_gets_no_enoent`, an expected failure.
