# An open misses the writes of a mount whose clocks were stopped
Status: fixed

- **Found by:** a tester model.
- **Symptom:** a mount was paused for 17 s with stopped clocks, and its delegation expired. For up to 2 s afterwards, opens on other mounts missed its new writes.
- **Cause:** the mount measured the age of its delegation with its own clock, and only the next renewal showed the expiry.
- **Fix:** `PauseDetector` compares the wall time in each reply, from any server, with the client's clock. A pause makes all delegations older by its length,
  and sends the writes of those that may have expired. A `write` first waits for a probe if the latest reply is over 50 ms old, or if a connection has closed since.
- **Limit:** a write in the first 50 ms after such a pause can precede every message, if the mount was busy before the pause. It is sent after the next reply,
  and a probe follows it within 50 ms. Until then the mount has been silent, and its state equals that of a mount that was never paused.
  Only a round trip in each `write` could tell them apart.
- **Rejected:** keeping the expired holder in the inode, to recall it again. The home has closed its connection, and clients accept none, so that recall could not be earlier.
  A renewal of each written file every 100 ms would cost requests per file instead of per mount.
- **Tests:** `test_mount_stopped_clocks.py::test_open_sees_the_writes_that_follow_the_pause`, `WriteDelegationTest.OpenSeesTheFirstWriteOfAnIdleClientAfterStoppedClocks`
  and `WriteThatPrecedesAnyMessageAfterStoppedClocksIsSentEarly`.
- **Cost:** on a mount without other requests, one `write` in 50 ms waits for a round trip. On a slow network, probes take at most a tenth of a writer's time.
  The first `write` of an outage waits 250 ms.
