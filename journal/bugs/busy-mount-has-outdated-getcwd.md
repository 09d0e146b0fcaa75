# One hung server makes `getcwd` wrong on a healthy mount
Status: fixed

- **Found by:** a tester model.
- **Symptom:** while one server hung and 16 jobs renamed files between directories, `getcwd` gave the former path after 31 of 48 moves by another mount.
- **Cause:** one of those renames held the kernel's rename mutex until the failover. The repair needs that mutex, and the move waited only 250 ms for it.
- **Fix:** the mount delays its answer for up to 5 s while its repair waits for the cluster or for a kernel lock. The directory's home waits for as long as the
  mount answers probes, so a dead or paused one still costs 300 ms, and so does one that cannot resolve the new path.
  Two mounts that move each other's directories would wait for each other. So a mount answers once a change of its own has taken effect, but has no reply for 60 ms.
  If no process holds the directory, it answers after 20 ms during any such change, and so before the mount that holds one.
- **Rejected:** giving up during any directory rename of the mount, as before. That rename may itself be waiting for the failover.
- **Limit:** a mount that is [paused or cut off](getcwd-on-a-late-mount.md), or whose rename waits for over 5 s.
- **Test:** `test_mount_busy_repairs.py`.
- **Cost:** such a move takes as long as the other mount's rename, and blocks the renames between directories of its own mount meanwhile.
  While two mounts keep moving each other's working directories, a tester model measured a median of 200 ms for each move instead of 50 ms, in one run.
