# One server's backup from an abandoned history overrides the restored cluster

Status: fixed

- **Found by:** a tester model.
- **Symptom:** All servers were restored from backup A, and later one server from the newer backup B. In 6 of 6 runs, confirmed names were missing
  (192 of 1,550, with a healthy status), abandoned names were back, or the two good servers discarded their replicas.
- **Cause, from reading:** A restore repeats Raft terms. Equal terms and indexes then no longer mean equal entries, and the abandoned history can have the higher terms.
- **Fix:** [`hlfs cluster restore`](../history-id.md). The backup has an abandoned history id, so its server quarantines its rows and catches up.
- **Test:** `test_abandoned_history.py`.
- **Earlier guess:** Terms from the wall clock after each restart of a whole group would order the two histories, but would also let old
  machine images override the current servers. A fix needs a history id in the log and in Raft's messages.
