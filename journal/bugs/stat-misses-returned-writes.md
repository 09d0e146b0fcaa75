# A `stat` misses the writes that another mount has answered
Status: fixed

- **Found by:** a tester model.
- **Symptom:** a job wrote a report, kept it open and created a marker. For a second, `stat` on another mount gave the size 0, and `tar` archived an empty member.
- **Cause:** only an open recalled the [write delegations](../write-delegations.md).
- **Fix:** if the attributes list another mount's delegation, the client recalls its buffered writes and returns the attributes from afterwards.
  That applies to `stat`, `fstat` and `lseek` on a mount, and to the library's `stat` and long listings. For `SEEK_HOLE` and `SEEK_DATA` the home recalls them itself.
  The kernel's permission check in a
  readable link, unlink, rename or `chmod` recalls nothing. Stores through mappings are not recalled, because they change no size.
- **Tests:** `test_mount_foreign_writers.py`.
- **Cost:** none for a file that no other mount has open for writing. Otherwise [a recall](../write-delegations.md#cost), and up to 15 s, once, if that mount is dead or paused.
