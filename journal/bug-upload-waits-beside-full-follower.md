# An upload waits until its timeout if one follower is full and the other is down
Status: open

- **Found by:** a model, in a comparison of the documents with the known issues.
- **Symptom:** with one of three servers killed and another one's disk full, each write of 1 MiB took its whole timeout of 40 s, and failed
  with `EIO`. A listing succeeded.
- **Cause:** the blob needs two copies, and `ENOSPC` needs a majority that is full. The member that is down counts as one that may still store it.
- **Attempts:** the server used to return `ENOSPC` at once, which [failed writes during each restart](bug-full-follower-enospc-on-restart.md)
  beside one full disk. Reporting `ENOSPC` once the member has been down for a long time was not tried.
- **Test:** `test_full_follower_uploads.py::test_upload_beside_a_full_follower_and_a_dead_member_does_not_time_out`, an expected failure.
