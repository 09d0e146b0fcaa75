# A single server drops an acknowledged write if its last batch is damaged after a crash
Status: fixed

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A sole voter was killed directly after it had created a file, and one bit of that batch was flipped. It started, reported no loss, and the file was missing.
  Without the damage the file exists. After SIGTERM and the same damage, it refused to serve with `RESTORE_REQUIRED`.
- **Cause:** A damaged last batch looks like a torn write. Only the witness file shows that it was complete, and that is written [every 100 ms](../../docs/internals/history.md#recognizing-a-restored-directory).
- **Fix:** A leader without another voter counts a write as durable only once a later batch is. If no other write follows, the log writes an empty batch. Damage to the acknowledged batch is then
  corruption, and the server exits with the request for a restored log or `log/reset`. Only damage to that batch and to all later ones still looks like a torn write.
- **Cost:** A change on a single server waits for two syncs instead of one. Concurrent changes share them, and groups with more voters are unchanged. Three alternating runs on a machine with a load
  of 80 to 130 were too noisy for a ratio: the median of 1,000 sequential creates was 4,000, 826 and 615 µs before, and 8,000, 696 and 853 µs after. 32 threads made 4,263 to 6,044 creates per second before, and 4,707 to 8,877 after.
- **Test:** `test_lost_logs.py::test_single_server_notices_damage_to_its_last_batch`.
