# Shards had no leader after a replacement was reversed at once

Status: fixed

- **Found by:** the simulation campaign, with seed 98123.
- **Symptom:** A server returned 50 ms after its replacement had begun. Four of its shards then had no leader for the remaining 300 s, although all voters were up.
- **Cause:** The leader's server reported the newest map's version while it was still writing the previous map, so its replicas lacked the newest placement.
  Their voters already equalled it, and the map settled a version that no log contained. Every member then took its log for obsolete.
- **Fix:** A server reports `lacks_placement` until its replica has the placement of the reported map, and no move is settled meanwhile.
  With a delayed map write, a tester model's real servers lost their leaders in 3 of 3 runs without the fix. It does not repair shards that already have no leader.
- **Test:** Seed 98123 in `regression_seeds.txt`.
- **Cost:** The end of a move can wait for one write of the map. Not measured.
- **Failed attempts:** Reporting the configuration as uncommitted made `ok-to-stop` refuse a server that waits for its witnessed map.
