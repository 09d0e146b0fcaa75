# `status --wait` and `ok-to-stop` missed the replacement of a blob disk
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A script replaced one blob disk on each of three servers, and required both commands before each. They succeeded within 0.1 s of the
  previous replacement, and up to 1,340 of 3,000 files then gave `EIO`.
- **Cause:** A server reported the result of its last periodic probe, which is up to 2 s old.
- **Fix:** For these two commands, each server with blob directories answers after a probe that began after the request.
- **Test:** `test_blob_disk_commands.py::test_command_notices_a_disk_change_before_the_periodic_probe`.
- **Cost:** A second request and one synced write on each blob disk for each poll. A hung disk delays the commands until its probe times out, after 10 s.
  With 9 s for each synced write, a tester model once saw `ok-to-stop` wait for two probes, time out after 15 s, and refuse with a false "has no leader".
  `GetServerStatusRequest` has a new field.
- **Failed attempts:** None.
- **Limits:** `status` without `--wait`, the metrics and the dashboard show the last periodic probe.
