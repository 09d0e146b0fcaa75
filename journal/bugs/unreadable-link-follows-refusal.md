# An unreadable link of a descriptor is taken for the repetition of an earlier link
Status: fixed

- **Found by:** the model that [fixed the readable calls](link-follows-refusal.md).
- **Symptom:** A link of a name fails because another mount removes that name. Within a minute, the caller links a descriptor of a file that has
  had and lost the same name, to the same target. If the mount cannot read the call, the target becomes a link of the name's current file.
  The removal of the target's directory can make the first link fail too.
- **Cause:** `FUSE_LINK` is the same for a name and a descriptor, and the kernel does not report the end of a system call. The requests equal
  those of one `link` that was repeated while the name was replaced twice.
- **Fix:** A lookup that can end the repetition removes the refusal: a missing source or directory, or an existing target. If the repetition continues nevertheless and meets
  another replacement, it gets `ESTALE` without an effect. An unreadable repetition also links the file that the kernel has resolved, as long as that has a name.
- **Rejected:** Linking only that file. `test_replaced_name_is_always_readable_and_linkable` replaces a name in a loop, and would get a false `ENOENT` outside the PID namespace.
- **Limit:** The refusal survives if the repetition is killed; a denial after a concurrent `chmod` [is handled](link-after-denied-repetition-links-other-file.md). A link of a descriptor of a deleted file of the same name to the same
  target, within a minute, then links the name's file instead of failing.
- **Test:** `test_mount_refused_calls.py::test_caller_outside_the_pid_namespace_links_the_file_of_its_descriptor`: 12 of 40 links were wrong before.
