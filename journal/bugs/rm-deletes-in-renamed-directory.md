# `rm -r` deleted files after their directory had left the tree

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** With a paused command or a hung server, up to 814 of 3,000 files vanished from a directory after its rename had returned, also new
  versions of them.
- **Cause.** The ancestors' leases were checked once. The removal and its retries had no time limit, and followed a replaced name.
- **Fix.** Each removal pins the leases of its ancestors within the tree: the client acknowledges a recall only when the pinned requests have ended.
  Each copy of the request expires with the leases, so a rename that waits them out is safe too. The request names the listed file id. Passing only
  that id would have saved the new versions, but not the old files. Renaming the tree to a hidden name first would leave that name behind after an
  interruption.
- **Test.** `RenamedTreeTest` and `TreeRemovalTest` in `tree_removal_test.cc`.
- **Cost.** A rename inside the tree waits for the removals in flight, at most 1.75 s. A removal must complete within a lease: round trips of 0.5 s
  and a link of 32 KiB/s work in the simulation. With leases of a fraction of that round trip, the command failed after its timeout. A client without
  leases keeps the former behavior.
