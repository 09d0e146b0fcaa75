# One pool for the integration tests

**Problem.** `make test` took 24 to 38 minutes on 32 cores. Its stages ran in series, and the integration files ran 12 at a time, although
they mostly wait. Every server saw 32 processors. The default directory layout was hardly tested, and a known-issue test could pass unnoticed.

| Option | Result |
|---|---|
| ctest's `PROCESSOR_AFFINITY` | Not tried: it gives each test its processors exclusively, so only 8 tests would run at a time |
| A scheduler of our own | Not tried: ctest has costs, resources, timeouts and `--rerun-failed` |
| Groups of 4 processors as ctest resources, with slots for the recorded CPU usage | Chosen. A generator writes the entries, because they span two builds and depend on pytest's markers |

All figures are from a 32-core machine that other builds and tests kept at a load average of 110 to 330. The changes were measured together, once.

| Stage | Seconds |
|---|---|
| Release unit tests and simulations, beside lint and a sanitizer build with a cold cache | 271 |
| The same with sanitizers | 412 |
| 279 wide and 115 sanitized entries, with estimated costs: 15,567 s in all, and 7,822 CPU s | 420 |
| `make test` | 1,103 |

So 12 minutes are not shown. The longest entries, `test_faults_membership` and the sanitized `test_mount_isolation`, took 340 s each.
The cache of clang-tidy's results took the lint of one unchanged source from 3.8 s to 0.4 s.

**Failures.**

- One entry of that run failed: `test_unmount_succeeds_while_entries_are_dropped` never saw the mount with the directory open, which it must pause
  at that instant. The tests of unmounts now have their own processors. That contention is the cause is a hypothesis. A similar test failed in the same way
  on 3 processors that other work was using.
- With narrow directories, tests fail that expect the files of a small directory on several shards. They have the marker `wide_only`.

**Known issues.** A block is strict only if its test has no race and depends on no kernel version. That was judged from the tests' code, the bugs' files and two runs.
