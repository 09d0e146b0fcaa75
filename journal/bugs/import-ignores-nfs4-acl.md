# An import from NFSv4 granted what an ACL denied

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** A file that its owner shared with one user has mode 660 on NFSv4, because the group's bits are the ACL's mask. Its copy was open to the whole group. Denying entries were ignored too.
- **Cause:** Only `system.posix_acl_access` restricted the mode, and NFSv4 has `system.nfs4_acl` instead.
- **Fix:** `restrict_mode_to_nfs4_acl` leaves the group and others only what `GROUP@` and `EVERYONE@` grant before any denial.
- **Test:** `test_sync.py::test_import_grants_nothing_that_an_nfs4_acl_denies`. The test machine's kernel has no NFS client, so a preloaded library supplies the attribute. Its entries follow
  `_posix_to_nfsv4_one` in Linux's `fs/nfsd/nfs4acl.c`. No real NFS server was tried.
- **Cost:** One more `getxattr` for each opened file on a file system without POSIX ACLs.
