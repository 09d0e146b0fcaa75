# `ln -L` linked a symbolic link

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Another mount replaced the source alternately with files and symbolic links. 33 of 1,116 calls of `linkat` with `AT_SYMLINK_FOLLOW`
  linked the symbolic link itself.
- **Cause:** If the source is replaced during the kernel's only repetition too, the mount links whichever file has the name.
- **Fix:** If that is a symbolic link and the call follows links or is unreadable, the mount links the file that the kernel has resolved.
- **Test:** `test_link_paused_resolution.py::test_link_with_symlink_follow_links_no_symlink`.
- **Cost:** One lookup in such a repetition. If the resolved file is deleted by then, the call gets [ENOENT, as on ext4](link-of-replaced-name-gets-enoent.md).
