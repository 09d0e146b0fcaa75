# `getcwd` is outdated after a move that has waited for a failover
Status: fixed

- **Found by** a tester model's script, in 1 of 64 moves.
- **Symptom.** The home of a working directory hangs or changes its leader, and another mount moves that directory. After the rename had returned, `getcwd` on a healthy mount gave the
  former path for 2 ms to 1.6 s.
- **Cause.** A move is announced only to the mounts that the current leader knows. A new leader learned of a mount too late in three ways.

| Case | Frequency | Fix |
|---|---|---|
| The mount asked only up to 500 ms after its lease had expired | 2 of 17 such moves | Its check starts 400 ms before the expiry of a lease that could not be renewed |
| The election outlasts the leases, so the mount and the mover race to the new leader | 14 of 144 moves, with two of three servers paused for 2.5 s | The rename or removal of a directory returns no earlier than 400 ms into the term, and is announced then |
| The leader changes during the announcement, while the mount's own renames block its repair. The new leader answers the repeated request from its record | 5 of 72 moves, beside 16 renaming jobs and a hung server | The same wait, also after a transfer. The mount asks for the name every 100 ms during a repair, and each such request registers it, also if it gets a lease |

- **Wrong guess.** That the second case was the one that remained in the script. A log of the mount showed the third one in all five moves: it had the announcement, and had not acknowledged it.
- **Limit.** A mount that needs over 400 ms to find the new leader is [late](getcwd-on-a-late-mount.md), as on an overloaded machine.
- **Cost.** One more pass over the monitored directories for each renewal. A `chdir` below a hung home starts to wait 400 ms earlier. The wait for the inherited leases
  covers the 400 ms, unless an election takes over 1.35 s. After a transfer, only a repeated request waits.
- **Tests.** `HomeFailoverTest`, one for each case. `test_faults_working_directories.py::test_working_directory_follows_a_move_after_a_slow_election` runs the second one on real processes.
