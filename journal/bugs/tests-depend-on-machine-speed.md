# Tests failed only because the machine was slow
Status: fixed

- **Found by:** a run of `make test` that took 3,416 s instead of 1,009.
- **`simulation_regressions` with sanitizers:** Seeds 40 and 2000 exceeded the 120 CPU seconds that end an infinite loop. They take 9 and 6 s in the release build, and the sanitizers
  multiply that by about ten. The sanitized limit is now 1,200 s; the release build runs the same seeds with the former one.
  One sanitized GoogleTest case took 871 of its 900 s, so that timeout is now 2,400 s, like that of the integration tests.
- **`test_16_servers_shrink_to_12_and_restart_one_by_one`:** One of the load's waits exceeded 240 s, and the message did not say which. Beside 170 runnable threads, the wait for the
  preload took 115 and 130 s, while the recorders made the progress that the other waits require every 7 s. So the preload is the likely cause, but that is not proved.
  Its wait now fails if a recorder makes no progress for 240 s, or one of its calls takes 300 s. Each wait names its subject.
- **`test_damaged_directory_causes_no_error`:** Beside 400 runnable threads, a server did not answer the 2 s query of `hlfs metrics`, with which the test polls for the instant of its fault.
  The cluster was healthy afterwards, and had no election. The poll now counts no moving file for such a server, so the fault still needs 5% of the files in flight.
