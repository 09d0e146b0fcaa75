# `cluster stop` can return before a failing server has exited
Status: fixed

- **Found by:** one CI run on a loaded machine.
- **Symptom:** After the stop of a renamed local cluster, its port was still in use. The server had just failed, because RocksDB could
  not create a file under the former path.
- **Cause:** `DaemonProcess::find` waited only for a killed process. One that exits by itself loses its command line with its main
  thread, and counted as gone while other threads kept its files open.
- **Fix:** `find` also waits if the main thread has `PF_EXITING`, which it reads after the command line.
- **Test:** `test_server_addresses.py::test_stop_waits_for_the_last_thread_of_an_exiting_process` holds a Python process in that state.
- **Cost:** None known.
