# A library write after a pause with stopped clocks is refused if its probe fails

Status: open

- **Found by** a tester model that reviewed the [probe before a first write](library-write-after-stopped-clocks-is-refused.md). No release has the bug.
- **Symptom.** A client is paused for 11 s with stopped clocks while another one writes its file, and one of three servers hangs. Its next write of those bytes fails with `EIO` at the close. That showed for one of the three choices of the server. The other client's bytes stay.
- **Cause.** The probe asks the shard that has answered last, and ends after 250 ms. The write then gets the time of the stopped clock, so the fence takes it for one that preceded the pause.
- **Not tried.** A probe that waits until it succeeds would block buffered writes in each outage. A probe of another server would cover a single failure.
- **Test.** `test_faults_fence_limits.py::test_library_write_after_stopped_clocks_survives_a_failed_probe`, which is expected to fail.
