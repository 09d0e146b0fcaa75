# `getcwd` is outdated after a move that has waited for a failover
Status: fixed, unless the election is slow

- **Found by** a tester model's script, in 1 of 64 moves.
- **Symptom.** The home of a working directory hangs, and another mount moves that directory. The rename returns after 1.76 s, and `getcwd` on a healthy, idle mount gave the
  former path for another 4 and 33 ms, in 2 of 6 such moves of one run, and in none of 11 of another.
- **Cause.** A new leader waits out the inherited leases, and announces the move only to the mounts that have asked it for the directory's name. A mount asked
  only up to 500 ms after its lease had expired.
- **Fix.** The check of a directory starts 400 ms before the expiry of a lease that could not be renewed. It reaches a new leader within 200 ms of the election.
- **Limit.** An election that ends in the last 200 ms of the leases, or later. The mount and the mover then race to the new leader. With two of three servers
  paused for 2.5 s, 14 of 144 moves left the former path, for 2 to 393 ms (53, and up to 1.2 s, before the fix; none without the pause). The sanitized build took up to 1.2 s.
  The new leader would have to delay such moves for the first 500 ms of its term, which only narrows the race and lengthens most failovers. Not tried.
- **Cost.** One more pass over the monitored directories for each renewal. A `chdir` below a hung home starts to wait 400 ms earlier.
- **Test.** `HomeFailoverTest.RemoteRenameReturnsAfterTheEntryHasMoved`. On real processes, 0 of 18 such moves were outdated after the fix, which is too few to show it.
  The limit: `test_faults_working_directories.py::test_working_directory_follows_a_move_after_a_slow_election`, expected to fail.
