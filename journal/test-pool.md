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

## Intermittent failures

That pool passed about one run in three.

**The shared disk.** The first guess was oversubscribed processors. A probe that appended 100 bytes and called `fdatasync` ten times a second showed another cause:
its median rose from 1 ms to between 90 and 280 ms when the pool started, and its maximum to 630 ms. 415 threads waited in `rq_qos_wait`.
The product's timeouts for leases, repairs and elections are in that range, and processors of its own did not protect a test:
`test_renames_and_mode_changes_do_not_stall` measured a call of 10.4 s, with a limit of 2 s.

| `$TMPDIR` of an entry | Result |
|---|---|
| The machine's disk | 87 of 380 entries had finished after about 7 minutes, and the run was stopped |
| tmpfs | Not tried: a sync would cost nothing, which closes the windows of races, and the servers' ext4 code paths would not run |
| ext4 on a loop device, whose image is on a tmpfs | Chosen. It takes 0.08 s to create, and a synchronous write takes 0.5 ms. All 380 entries took 665 s and 8,190 CPU s, at a load average of 300 from other work |

The second run also had the larger reservations below, so the gain of the disk alone is not measured. The machine's used memory stayed below 45 GiB.
A slow device is now tested only by the simulator, and a hung one by the tests that freeze it.

**Reservations.** An entry reserved its recorded mean usage, and at least half a processor. The costs had been recorded while the entries waited for the disk,
so they were too low. An entry now reserves 1.5 times its usage, and at least one processor in each of its groups.
ctest starts any entry that fits, so the entries with two groups start late. That costs at most the duration of one entry.

**The harness.**

| Cause | Change |
|---|---|
| A known-issue test that passed failed the run, so each misjudged race was a failure | The summary lists it. Another exception than the expected one still fails, because it may be a new bug |
| `SIGSTOP` takes effect only when a thread of the process is scheduled, so a "paused" server could still answer | `pause_processes` waits for the stop |
| A test discarded two of three replicas directly after a write, and expected that write | `wait_for_replication` |
| `test_mount_serves_at_the_process_limit_of_its_user` got `ENOTCONN` once. `cluster start` returns when the kernel lists the mount, and a limit that is set before the mount forks its watchdog ends it. This cause is from reading: 60 runs did not reproduce it | The test makes one call on the mount first |
| A process that outlived its entry kept its processors and ctest's pipe | `run_entry.py` kills it |

A [shortage of descriptors](bugs/files-hide-descriptor-shortage.md) was a bug of the server.

**Not a cause.** The pool and the other work had at most 13,500 threads, with `pid_max` at 32,768, and 372 of 65,536 AIO events. 400 loop devices that were created 48 at a time all
mounted. The 80 unit tests with real clocks, sockets or disks passed 15 to 30 times each with the sanitizers, at low priority on the overloaded machine.

**Measured margins.** `test_renames_and_mode_changes_do_not_stall` took 2.13 s once without its own processors, in a run that was nine times slower than usual.
With six copies on four processors, the longest call of 36 runs took 0.60 s. The unmount tests paused the mount with its directory open in 72 of 74 attempts
at a load average of 200, and each has 10 attempts.

**The default layout.** `make test` runs 12 files in it, chosen because they compare results with a model or with ext4 and need no race. Their 17 entries
have a recorded cost of 317 s, which is about 15 s of the pool, and passed 142 runs in all.
