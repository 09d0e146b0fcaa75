# An export kept an inherited ACL

Status: fixed

- **Found by:** a tester model.
- **Symptom:** A user of the parent's default ACL read copies of mode 640.
- **Cause:** `chmod` made the group's bits the mask of that ACL.
- **Fix:** `sync` and `get` remove the ACLs of their copies and directories. fsspec, which acts like `cp`, removes an inherited one if it could grant more than the source gives everybody.
- **Test:** `test_export_targets.py::test_copy_inherits_no_acl_that_exposes_it`, `test_export_targets.py::test_export_removes_an_acl_from_an_unchanged_copy`.
- **Cost:** One more system call for each file.
