# A large write of a killed process arrived after the process had ended

Status: fixed

- **Found by** the developer model of the fix for [late writes](killed-job-late-writes.md).
- **Symptom.** A process wrote more than 16 KiB in a partition, and was killed and reaped. Another mount read the former content.
  After the partition the file had the write.
- **Cause.** The request was in a socket buffer. The server accepted an expired large write unless another client had changed the
  file, because on a slow link such writes regularly take longer than their lifetime.
- **Fix.** Large requests expire too. While the router waits for one, it extends the expiry with a `Ping` on the control lane every
  500 ms (`RequestRenewals`), so a slow transfer is not repeated.
- **Test.** `test_faults_late_changes.py::test_large_write_of_a_killed_job_does_not_arrive_after_its_end`;
  `RequestExpiryTest.TimedOutLargeWriteExpiresWithoutAForeignChange`; `SlowLinkTest` for the renewals.
- **Cost.** A large write is sent again if it is the first to reach a new leader, or if its renewals take over 1.5 s. `Ping` has one
  more field. Speed was not measured.
