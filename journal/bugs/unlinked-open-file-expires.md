# An unlinked open file is deleted during a long outage of its client

Status: open

- **Found by** a model that compared the documented limits with the promise that such a file stays usable.
- **Symptom.** A process unlinks a file that it has open, and its mount is paused or cut off for more than 10 s. Calls on the
  descriptor can then fail with `ESTALE`. The client's locks expire too, after which its writes fail with `EIO`.
- **Cause.** The home treats a client that does not renew its handles as dead.
- **Why it is open.** A server cannot tell a silent client from a dead one. Without a timeout, a machine that loses power would keep
  its locks and the space of its unlinked files forever. A longer timeout only moves the limit.
- **Test.** `test_client_limits.py::test_unlinked_open_file_survives_a_long_pause_of_its_mount`, an expected failure.
