# `ok-to-stop` counted a server without any blob directory
Status: fixed

- **Found by:** a tester model.
- **Symptom:** Server 1 had lost its only blob disk, and no shard had a blob yet. `ok-to-stop 2` succeeded, and after that stop a write of 100 KB timed out.
- **Cause:** Such a server is not full, and lacks no blob, which were the only tests of its disks.
- **Fix:** It does not count as a remaining voter.
- **Test:** `test_blob_disk_commands.py::test_server_without_blob_disk_is_no_remaining_voter`.
- **Cost:** None.
- **Failed attempts:** None.
