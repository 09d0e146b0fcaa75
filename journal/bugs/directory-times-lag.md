# A directory's times lagged behind its entries

Status: fixed

A tester model found it. `tar` failed with "file changed as we read it", and Python missed a new module.

**Cause.** Holders sent their times to the directory's home in the background.

**Fix.** A `stat` collects the changes from all holders; [directory-times.md](../directory-times.md) has the design. The tester's
cases now pass.

**Test.** `DirectoryTimesScenario`, `test_mount_directory_times.py`.

**Cost.** See that entry.
