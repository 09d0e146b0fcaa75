# A fatal signal during a short outage discarded writes that had returned

Status: fixed

- **Found by** a tester model.
- **Symptom.** A process wrote a record and got SIGTERM while the servers paused for 6 s. The file stayed empty.
- **Cause.** The mount discarded a killed process's writes after 3 s without progress.
- **Fix.** [The process ends after its writes](../killed-writers.md).
- **Test.** `test_faults_exiting_jobs.py::test_returned_write_survives_every_kind_of_fatal_signal_and_precedes_the_retry`.
