# A move over a slow link restarted without end
Status: fixed

- **Found by:** a model that suspected the 3 s ping of busy moves. In the simulator, that ping failed no move at 256 KiB/s or 1 MiB/s,
  also with 300 ms of delay.
- **Symptom:** At 256 KiB/s, a file of 20 MiB had not moved after 20 minutes and 37 attempts.
- **Cause:** A staging request of 16 MiB had a fixed timeout of 60 s.
- **Fix:** A request for which no writer waits continues while the destination answers pings. The destination's transfers have timeouts
  that follow their progress. After a request of over 30 s, the following ones have one block.
- **Test:** `SlowLinkMoveTest.BusyFileMoves`.
- **Cost:** One ping per 30 s of such a request. A writer that outpaces such a link waits for three blocks, at most 3 minutes.
- **Failed attempt:** Without the limit of 60 s for requests that delay writers, a write exceeded its timeout of 2 minutes. So a busy
  file still needs one block per minute, or a pause of its writer.
