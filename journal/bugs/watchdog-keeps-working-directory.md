# A background mount keeps its caller's working directory busy

Status: open

**Found by** a tester model.

**Symptom.** After `cd A; hlfs mount B; cd /`, `umount A` fails while B is mounted.

**Cause.** `AbortWatchdog::start` forks before `detach_from_terminal`, and `run_watchdog` does not change its directory.

**Proposed fix.** Call `chdir("/")` and `setsid` in `run_watchdog`.

**Test.** `test_mount_watchdog.py::test_background_mount_leaves_the_working_directory`.
