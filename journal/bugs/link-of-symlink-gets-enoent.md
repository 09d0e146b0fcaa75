# `link` of a replaced symbolic link got ENOENT

Status: fixed

- **Found by:** a model that traced [a tester model's ENOENT](link-of-replaced-name-gets-enoent.md).
- **Symptom:** While another mount kept replacing a name with symbolic links that have a second name, `link` of that name failed with ENOENT.
- **Cause:** `FUSE_LINK` has no source name, so the mount takes it from the thread's lookups. It skipped symbolic links, because those in the
  target's path would displace the source. It then linked the resolved file, which could be deleted, or used the name of another thread's latest request.
- **Fix:** A thread's state also holds the names of its last 42 symbolic links, as many as one `link` can look up from its source on.
  If it has found the source under several names, the link is of the resolved file.
- **Test:** `test_mount_link_limits.py::test_link_of_a_replaced_symlink_with_two_names_gets_no_enoent`.
- **Cost:** Up to 42 names per thread. Not measured.
- **Failed attempts:** Three tests without a delay between the lookup and the request did not show this bug apart from the kernel's.
  The first fix kept only the latest name of each symbolic link. A tester model led the target's path through a second name of the source, and got a
  link of the file that had replaced that name: `test_link_paused_resolution.py::test_link_through_a_hard_link_of_its_source_links_the_source`.
