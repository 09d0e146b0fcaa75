# A background mount keeps its caller's working directory busy

Status: fixed

**Found by** a tester model.

**Symptom.** After `cd A; hlfs mount B; cd /`, `umount A` fails while B is mounted.

**Cause.** `AbortWatchdog::start` forks before `detach_from_terminal`, and `run_watchdog` did not change its directory.

**Fix.** The watchdog calls `chdir("/")`.

**Test.** `test_mount_watchdog.py::test_background_mount_leaves_the_working_directory`.
