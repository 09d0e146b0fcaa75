# Bugs that the simulation campaign found

A seed reproduces its run only on the commit where it failed: any change of the protocol changes the schedule. So each bug
also has a directed test, and `tests/simulation/campaign/regression_seeds.txt` keeps the seeds for their configurations.

## In the product

| Seeds | Effect | Cause |
|---|---|---|
| 4, 29, 40, 269, 669 | A shard never served again | A voter's removal committed and the voter deleted its replica. All members then restarted, lost their commit index, and waited for the removed voter's answer to their probe |
| 32, 110, 866 | A join never ended | A server that was to be a follower of the new shard was lost before the shard was created |
| 4607, 7835, 10940 | A shard never served again, even after `cluster recover` | A restarted replica refused every candidate behind the longest reported log, and the server that had reported it, with an uncommitted tail, was lost |
| 9746 | Data lost with one corrupt blob | A learner had no configuration yet, so it asked only the leader and the new members for a blob. The leader's copy was corrupt. The learner went on without the blob, and the voters with good copies were removed |
| 10592 | An acknowledged write lost with one corrupt blob | An upload reached a majority; one of these replicas was removed; the leader's copy became corrupt; the followers skipped the blob and the entry committed |

Every one needs a membership change or a lost server together with a second fault. The first 20,000 seeds found no wrong
answer in the namespace, transaction or rebalance code.

## In the tests

| Seeds | Cause |
|---|---|
| 339 | Writes that nothing read back had too many orders for the checker |
| 584 | The final check began before the restarted servers listened |
| 3465, 17667 | The simulated operator asked whether shards serve, too early and without the map group, instead of reading the status |
| 10054 | The cluster rightly refused a removal that would have left two usable servers |
| 20767, 22071, 24166 | A hole punch succeeded, and the `close` after it reported the error of another worker's write to the same file |
| 12939 | fsck ran with a map whose members then changed |
