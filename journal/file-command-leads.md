# Leads about the file commands

Tester models left these suspicions about `f9544ce` without a reproduction. Each row says what came of one.

| Lead | Result |
|---|---|
| `hlfs:.` inside a mount means the root; a relative operand falls back to the root on another user's mount | [Refused](bugs/relative-path-after-lost-mount.md) |
| A symlink replaces the only copy of its referent | [Fixed](bugs/sync-deletes-target-of-its-symlink.md) |
| One part redirects another through a symlink; root sets metadata by path | [Fixed](bugs/copy-follows-replaced-target-directory.md) |
| `--delete` removes the durable copy before the new one is synced | [Fixed](bugs/sync-deletes-before-it-copies.md) |
| A change during a copy escapes the check of size and `mtime`, also with whole seconds | [Fixed](bugs/sync-misses-change-with-equal-mtime.md) |
| `snapshot restore` compares and links in two calls | The reply of the link is compared again, in `try_link_file` |
| A buffered write is dropped silently after a partition or `ENOSPC` | [Fixed](bugs/long-outage-drops-writes-silently.md) |
| `--verify` reads a file once for each name | Names are now decided as a group |
| An NFSv4 ACL does not restrict the mode | [Fixed](bugs/import-ignores-nfs4-acl.md). `sync` still reports each file of NFSv4 as having an ACL |
| `mkdir -p` creates a dangling symlink's referent | [Fixed](bugs/mkdir-creates-symlink-referent.md) |
| fsspec resolves a snapshot without its `timeout` | [Fixed](bugs/fsspec-snapshot-ignores-timeout.md) |
| `EMLINK` at 65,000 names; times outside 1678 to 2262 | In the manual. The further names fail instead of becoming separate copies |
| A target without extended attributes | The file is copied, and the command fails |
| `root_squash` refuses `chown` | Read, not run: the file is reported, and the command fails |
| A target that ignores case | [Showed](bugs/export-merges-names-that-differ-in-case.md), although reading the code had suggested `EEXIST` |
| `du` omits a snapshot's file that an accepted data loss has removed | Not tried |
| Small holes become allocated | Not tried; it costs only space |
| `fs.fuse.max_pages_limit` below 256 | Not tried, because the setting affects the whole machine |
| An early `mtime` if a writer and its file's home pause together | [A stated limit](bugs/paused-writer-gets-early-mtime.md) |
