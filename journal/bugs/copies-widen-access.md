# New files and copies admit other users

Status: fixed

- **Found by:** a tester model.
- **Symptom:** With umask 077, `put -`, Python and fsspec created mode 644, and fsspec copied mode 600 as 644. `put` made an ACL's mask the group's permission.
- **Cause:** The modes were constants, and `st_mode` was taken without the ACL and the group that give it its meaning.
- **Fix:** [One function selects each copy's permissions](../one-copy-implementation.md#permissions). The umask is read from `/proc`, because `umask(2)` changes it for all threads.
- **Tests:** `test_copy_permissions.py`.
