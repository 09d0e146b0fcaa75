# Root's `sync` stored an XFS ACL, and an export made it effective again

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A user whom the cluster's mode denied read the export.
- **Cause:** XFS lists and accepts its ACLs as `trusted.SGI_ACL_FILE` and `trusted.SGI_ACL_DEFAULT`.
- **Fix:** `trusted.SGI_*` is reported and not copied, in both directions.
- **Test:** `test_export_targets.py::test_sync_copies_no_acl_of_xfs`.
- **Cost:** None.
