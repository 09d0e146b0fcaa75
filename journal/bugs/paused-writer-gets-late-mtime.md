# After a pause with stopped clocks, an outdated result was newer than its changed input

Status: fixed

- **Found by** a tester model.
- **Symptom.** A job wrote `result`, and its machine was paused for 4 s before the `close`. Another mount changed `input` meanwhile. `result` was 2 s newer, so
  `make` kept it.
- **Cause.** [The fix of the opposite error](paused-writer-gets-early-mtime.md) moves each stamp that no later request has proven to the end of the pause.
- **Fix.** A mount sends a `Ping` before it answers a `write`, without waiting for the reply, which proves the stamp.
- **Rejected.** Leaving an unproven stamp early hides the change of an input. A commit before each answer is exact, but ends buffering.
- **Limit.** After four writes in close succession, a mount sends one `Ping` in 50 ms. If a pause begins within 50 ms of such a series, and no other request lies
  between them, the last writes still get the time of its end. So do those of a library client.
- **Test.** `WriteFenceTest.WriteBeforeAPauseWithStoppedClocksKeepsItsTime`.
- **Cost.** Up to 20 small requests per second for each mount that writes.
