# The dashboard answers 503 after a restore from a backup of 0.1.0

Status: fixed

- **Found by:** a tester model.
- **Symptom:** All servers were restored from a copy that preceded the upgrade. The cluster was healthy, but a running dashboard kept answering
  503, "the receiver belongs to another cluster".
- **Cause:** The restored cluster draws a new creation id. The [earlier fix](dashboard-keeps-map-after-restore.md) tried a new client only if
  a server had answered the old one.
- **Fix:** The dashboard also tries a new client if no server answers, and keeps it if that cluster serves. It then shows what `hlfs status` shows.
- **Test:** `test_restored_cluster.py::test_running_dashboard_follows_a_restore_of_format_1`.
- **Cost:** While all servers are down, the 503 waits for the new client's timeout of 5 s.
