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

## Scrub progress

A pass began after 12 to 24 hours of uptime, at the first blob. At 8 MiB/s, a terabyte takes 33 hours, so a server that
restarted daily never reached its later blobs. A random starting point needs no file, but covers the blobs unevenly,
because their keys are not uniform. The cursor is therefore a state file, written every 10 minutes. It is optional: a
missing or damaged one starts a new pass.

The count of damaged blobs is not stored. After a restart it covers only the rest of the interrupted pass.
