# A mount without root checks the former mode of an unlinked file

Status: fixed

- **Found by:** a tester model.
- **Symptom:** Another mount changed the mode of an open file and unlinked it. `fstat` showed the new mode, but `fsetxattr`, and `access` or `open` of
  `/proc/self/fd/N`, followed the former one.
- **Cause:** The mount makes the kernel discard a reply with a link count of 0. Its [own refresh](kernel-keeps-former-mode.md) needed a path.
- **Fix:** That refresh uses the caller's descriptor, or an alias of the node. A call that changes a name, or has no thread id, is excepted, because the alias
  could wait for its directory lock.
- **Test:** `test_mount_unlinked_modes.py`.
- **Cost:** A scan of the caller's descriptors after such a change. On a loaded machine, `fstat` of 1,000 such files took 13 to 15 s instead of 1 to 7.
- **Failed attempts:** None. [A remainder](unlinked-path-descriptor-keeps-mode.md) is open.
