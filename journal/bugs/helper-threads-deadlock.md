# A mount deadlocked while two mounts appended to 200 files
Status: fixed

- **Found by:** a tester model, in 6 of 6 runs.
- **Symptom:** 200 threads each appended with `O_RDWR` to a file that another mount appended to. All calls hung on a healthy cluster.
- **Cause:** all 64 helper threads waited for pages that `WRITE`s had locked, and those waited for invalidations that had no thread.
- **Fix:** the mount adds threads whenever functions are queued and all threads are blocked.
- **Test:** `HelperThreadsTest.FunctionStartsWhileManyEarlierOnesWaitForIt`.
- **Cost:** the added threads stay, each with one descriptor.
