# Without user namespaces, a user's unmount gets EBUSY while entries are dropped
Status: open

- **Found by:** the model that [fixed the other hosts](user-mount-busy-during-drop.md).
- **Symptom:** `fusermount3 -u` fails while the mount drops the entries of files that other clients have deleted. A repetition or `-z` succeeds.
- **Cause:** The drop is a lookup, which holds a reference to the mount. A detached bind mount needs `CAP_SYS_ADMIN` in some user namespace (`may_mount`).
- **Why it is open:** The only drop without a lookup is a notification, which can remove the name's next entry and so break `getcwd`. No other fix was attempted.
- **Test:** `test_mount_background_work.py::test_unmount_without_user_namespaces_succeeds_while_entries_are_dropped`, an expected failure.
