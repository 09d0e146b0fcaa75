# A restore never finished if the layout had changed three times during the backup

Status: fixed

- **Found by:** a simulation with a change of a weight before each server's copy. The rebuild timed out in 14 of 60 seeds.
- **Cause:** the newest map had dropped the layout table of a directory in an older copy. The rebuild needs a grant to restore a name, a grant needed that table,
  and the handoff to the newest table waits for the rebuild.
- **Fix:** the grant switches such a directory to the newest table. Its other grants remain until its handoff, as between two batches of one.
- **Rejected, not built:** taking the table from an older copy's map. A table can begin and be dropped between two copies.
- **Tests:** `OlderCopyWithDroppedLayoutTableIsRebuilt`, `RestoreSpansSeveralLayoutChanges`.
