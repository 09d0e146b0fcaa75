# A killed client's delayed name change could follow a failed `rmdir`, or another use of the directory

Status: fixed

- **Found by** a model that read the code of [the confirmation of changes](delayed-request-follows-retry.md), and reproduced in the simulator only.
- **Symptom.** A client ended while the network delayed its unlink of a directory's last name. Another client's `rmdir`, or its rename onto that directory, then failed with
  `ENOTEMPTY`, and the unlink took effect afterwards. By path, the delay had to outlast the 1.75 s lease and stay below the request's lifetime of 2 s. The C++ calls by file id
  take no lease, and so had three more cases: a delayed `rmdir` followed a listing of the directory, or a create and unlink in it, and a delayed rename followed
  another rename's `EINVAL` for a cycle.
- **Cause.** `DropRange`, `LockParent` and `GetLayout` recorded no access. An `rmdir` compared only the accesses to the directory's name and inode, not those to its ranges.
- **Fix.** `ENOTEMPTY` counts as an access to the listing, `GetLayout` as one to the directory, and `LockParent` as one to its `SubjectKind::kParent`. Each name change records `SubjectKind::kEntries`, and
  the drop of a range changes that and the listing. The client does not know the holders, so an `rmdir` names its contacts with up to 64 shards.
- **Test.** The six `Directories` cases of `DelayedChangeTest`; `SenderConfirmationTest.UnlinkThatOutlastsItsLeaseDoesNotFollowAFailedRemoveDirectory`.
- **Cost.** An `rmdir` needs a confirmation and commits serially if another client has just used the directory's names, or if the request names no contact with a holder,
  which is likely for a wide directory in a cluster with more than 64 shards. The request and each of its prepares grow by up to 1.2 KiB. A rename between parents repeats while a rename or removal of an ancestor
  awaits its confirmation. Each name change makes one more entry in the access table. In simulated time, the p99 of mutations stayed 4.1 ms in
  [the same run](delayed-name-change-follows-stat.md), which has 32 shards. Real throughput was not measured.
- **Failed attempt.** `LockParent` first conflicted with every reserved change of an ancestor. A tester model let 64 clients set the times of one, and renames took 5 to 16 s or
  timed out: `SenderConfirmationTest.AttributeChangesOfAnAncestorDoNotStarveARename`.
- **Rejected design.** Without the further contacts, nearly every `rmdir` with a remote holder would commit serially.
