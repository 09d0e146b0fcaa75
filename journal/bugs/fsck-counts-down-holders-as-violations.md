# fsck reports the blobs of servers that are down as violations

Status: fixed

A tester model ran fsck while two of five servers were down, and got 120 violations for 200 readable files.

**Cause.** It counted the copies on the replicas that answered, and compared them with a majority of all blob holders.

**Fix.** A member that does not answer may have a copy. If no other one has the blob, fsck fails and names those servers.

**Test.** `test_blob_copies.py::test_fsck_finds_no_violation_while_two_blob_holders_are_down`.

**Cost.** None.
