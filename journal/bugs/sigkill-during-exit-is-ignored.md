# SIGKILL does not end a process whose normal exit waits for its writes

Status: open

- **Found by** a tester model.
- **Symptom.** In an outage, a job with buffered writes exits and then gets SIGKILL. It ends only when the cluster answers or the
  operation timeout passes. The signal loses no data.
- **Cause.** The kernel's `prepare_signal` drops every signal for a process that has called `exit_group`. The signal is not
  recorded in `/proc`, and no INTERRUPT is sent.
- **Fix.** None. The mount cannot see the signal, and to end the wait without one would let a successful job end before its output
  is stored.
- **Test.** `test_faults_exiting_jobs.py::test_sigkill_ends_the_flush_of_a_normal_exit`, an expected failure.
