# Lost uploads and interrupted scrubs

## An uncommitted entry whose blob has no good file

A follower skips a blob of which no peer has a good copy, because waiting would block the shard's other data. The rule
also applied to uncommitted entries. A test that damaged every file of an upload before its proposal saw the entry commit
and the read fail with `kCorruption`.

| Option | Result |
|---|---|
| Followers refuse an uncommitted entry | Rejected. A new leader cannot tell whether an entry of an earlier term is committed, so one lost blob could block the shard forever |
| The leader steps down | Rejected. It has the longest log and can be elected again |
| The leader serves the content from memory until the entry is applied | Chosen. A client's request holds the same buffer until its reply |

If the leader's process also ends before the commit, a later leader can still commit the entry without its blob. That
takes the loss of a majority of the copies, which an acknowledged write does not survive either.

That is outside the fault model. An upload is on at least two disks before its proposal, and a follower skips a blob only
after every peer has answered without it. Losing the two copies one after the other is outside it too: the first disk counts
as damaged until its scrub, which starts long after the upload has ended. A test damages either copy of an upload that
only two replicas have, and cuts the leader's power at 50 instants of the proposal. Every committed entry had its blob.

## Scrub progress

A pass began after 12 to 24 hours of uptime, at the first blob. At 8 MiB/s, a terabyte takes 33 hours, so a server that
restarted daily never reached its later blobs. A random starting point needs no file, but covers the blobs unevenly,
because their keys are not uniform. The cursor is therefore a state file, written every 10 minutes. It is optional: a
missing or damaged one starts a new pass.

The count of damaged blobs was not stored at first, so a restart cleared the warning for up to a day. It is now in the same
file, which is also written after each blob that cannot be repaired.

## A full leader

A leader transferred its leadership after an I/O error on a blob, but not for lack of space, so one full disk of three failed
the large writes of its shard. Any failed upload now does it. The upload first waits for the followers: it fails with
`ENOSPC` only if a majority cannot store it, and is otherwise refused as retryable. Testing the free space instead would
miss a disk with room for a block but not for the blob. A replica that has failed an upload declines the leadership for 2 s, so
three full disks do not pass it around.
