# `mount -o remount,ro` failed
Status: fixed

- **Found by:** Using the mount as an administrator would.
- **Symptom:** With an fstab entry, "hlfs is already mounted". Without one, a usage error of `hlfs`.
- **Cause:** `mount.hlfs` started a second mount. Without an entry, mount(8) takes the type `fuse.hlfs` from the mount table, and its generic FUSE helper ran `hlfs` with other arguments.
- **Fix:** The helper passes a remount to the kernel, and is also installed as `mount.fuse.hlfs`. It starts from the flags of the mount table, because an fstab entry lacks the defaults `nosuid` and `nodev`.
- **Test:** `test_remount_changes_only_the_given_flags`.
