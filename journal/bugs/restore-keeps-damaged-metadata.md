# `snapshot restore` kept a wrong mode, owner, time and attributes

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** After `chmod -R 777` of a run whose results have two names, the restored files had mode 777, without a message.
- **Cause.** The restore linked every live file with the same data version.
- **Fix.** The names of a changed file wait for the end of the walk. If the tree has all of them, they get one copy with the snapshot's metadata.
  Otherwise they are linked, and the differences are printed.
- **Test.** `test_snapshot_restore.py::test_changed_metadata_is_restored_or_reported`.
- **Cost.** The deferred names stay in memory.
