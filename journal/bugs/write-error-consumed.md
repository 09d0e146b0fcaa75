# A child process consumed the error of a buffered write

Status: fixed

- **Found by** two tester models.
- **Symptom.** On full disks a program wrote, ran any child process, and got success from `fsync` and `close`, with 0 bytes
  stored. So did `sync FILE`.
- **Cause.** Each handle had one counter of reported errors. The child's implicit `close` advanced it, and nobody reads that
  result. A new handle started at the current count.
- **Fix.** A mount's `close` reports the error without consuming it. `fsync` has its own counter, so it also reports an error that
  a `write` has returned. The `fsync` of a later handle reports an error that no `fsync` and no last `close` of a writer has
  reported.
- **Test.** `test_faults_write_errors.py`; `WriteErrorTest`.
- **Cost.** One failure can be reported by several calls.
