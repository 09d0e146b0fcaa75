# The mapped writes of a job that had ended overwrote its retry
Status: fixed

- **Found by:** a tester model, as a regression of an attempt to [end a killed process in an outage](killed-mapper-hangs.md).
- **Symptom:** a job stored through a mapping after `close`, and ended in a partition of over 3 s. Its stores then landed in the retry's output.
- **Cause:** `PageCache::write_back` stopped waiting for the commit, and left the writes queued.
- **Fix:** it waits again until they are stored or have timed out. [Older kernels do not wait for it](mapped-writes-visible-late.md).
- **Test:** `test_faults_mapped_jobs.py`.
- **Cost:** SIGKILL does not end that wait.
