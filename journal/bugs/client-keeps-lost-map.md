# A client keeps a cluster map that a restore has lost
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a restore of all servers to before a change of the cluster map, a running client was neither served nor told to
  restart. Its calls waited for their timeout. No answer was wrong.
- **Cause:** `MapCache::install_update` ignores maps up to its own version. A single server also answers `kNotLeader` to a newer map
  version before it checks the client's history.
- **Fix:** [`hlfs cluster restore`](../history-id.md). The new map names the abandoned history, which is proof that an old image cannot give.
- **Test:** `test_clients_after_restore.py::test_client_with_a_lost_cluster_map_is_refused`.
- **Failed attempt:** Checking the history before the map version. The test passed, but an old image of the first server, cut off
  from a cluster that still ran, then ended that cluster's clients with `EIO` (`DiskFromTheTimeOfOneServerGivesNoOutdatedAnswer`).
  That server's answer is the same in both cases.
