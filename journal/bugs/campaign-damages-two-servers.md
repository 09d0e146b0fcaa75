# The simulation campaign damaged the disks of two servers at once

Status: fixed

- **Found by:** seed 33855 of `simulation_campaign`, which lost a blob.
- **Cause:** A mistake of the scenario, which may damage only one server at a time. Server 2 got a temporary replacement of its blob disk, and then an old
  image. The cluster became healthy, and the scenario went on to damage server 4. 25 ms later the first fault ended, and gave server 2 its old blob disk.
- **Fix:** A server counts as damaged while a replacement of its blob disk is running.
- **Test:** That seed, in `regression_seeds.txt`. It failed at `88888a5` and passed with this fix; later changes of the servers gave it another schedule.
- **Cost:** In a run with such an overlap, all later damage can go to the same server.
