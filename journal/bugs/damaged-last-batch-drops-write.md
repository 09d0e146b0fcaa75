# A single server drops an acknowledged write if its last batch is damaged after a crash
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A sole voter was killed directly after it had created a file, and one bit of that batch was flipped. It started, reported no loss, and the file was missing.
  Without the damage the file exists. After SIGTERM and the same damage, it refused to serve with `RESTORE_REQUIRED`.
- **Cause:** A damaged last batch looks like a torn write. Only the witness file shows that it was complete, and that is written [every 100 ms](../../docs/internals/history.md#recognizing-a-restored-directory).
- **Not tried:** Acknowledge a sole voter's write only after a second batch, which doubles its latency.
- **Test:** `test_lost_logs.py::test_single_server_notices_damage_to_its_last_batch`, an expected failure.
