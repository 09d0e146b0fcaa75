# Two fault tests missed their triggers on a loaded machine
Status: fixed

CI failed both at a load average above 300.

**`test_coordinator_with_stopped_clocks_loses_no_rename`** counted no refused prepare. It must pause the coordinator before the delayed prepare times out.
A delay of 7 s before the pause gives the same failure. The test now repeats the scenario, up to five times, until the recovery has aborted the rename and the
prepare was refused. Every attempt checks the names and runs fsck.

**`test_rebuild_on_nearly_full_servers_waits_for_space_and_fails_no_write`** saw no `REBUILD_BLOCKED`. Its benchmark also succeeds if 200 s end before all 6,500
files exist, and with 4,500 files the rebuild has space. The test now creates the remaining files. The log of CI lacks the file count, so this cause is inferred.
