# `cluster stop` can return before a failing server has exited
Status: open

- **Found by:** one CI run on a loaded machine.
- **Symptom:** After the stop of a renamed local cluster, its port was still in use. The server had just failed, because RocksDB could
  not create a file under the former path.
- **Cause:** Not proved. `DaemonProcess::find` waits only for a killed process. One that exits by itself has no command line any more,
  and probably counts as gone.
- **Test:** `test_server_addresses.py::test_renamed_cluster_stops`.
