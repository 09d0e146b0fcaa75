# An unreadable link of a descriptor is taken for the repetition of an earlier link
Status: open

- **Found by:** the model that [fixed the readable calls](link-follows-refusal.md).
- **Symptom:** A link of a name fails because another mount removes that name. Within a minute, the caller links a descriptor of a file that has
  had and lost the same name, to the same target. If the mount cannot read the call, the target becomes a link of the name's current file.
  The removal of the target's directory can make the first link fail too.
- **Cause:** `FUSE_LINK` is the same for a name and a descriptor, and the kernel does not report the end of a system call. The requests equal
  those of one `link` that was repeated while the name was replaced twice.
- **Why it is open:** Linking the descriptor's file instead would give that repeated `link` a false `ENOENT` once the replaced file is deleted.
  A second `ESTALE` would reach the caller, because `do_linkat` repeats a call only once.
- **Test:** `test_mount_refused_calls.py::test_caller_outside_the_pid_namespace_links_the_file_of_its_descriptor`, an expected failure.
