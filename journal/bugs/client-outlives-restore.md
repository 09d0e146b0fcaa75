# A client that outlived a restore used lost content and lost file ids

Status: fixed

- **Found by** a developer model, as a remainder of the same problem in the dashboard. The docs only asked for a restart.
- **Symptom.** After all servers were restored, a running client returned the cached bytes of a lost write for a file that had been
  rewritten since. A write to the descriptor of a lost file succeeded, and calls for the shards of later servers waited until their timeout.
- **Cause.** File ids and data versions repeat after a restore, and a client never takes an older cluster map.
- **Fix.** Each log entry of a shard records its position, with an id of its term that does not repeat, and each term keeps a row with its last one
  (`ShardHistory`). A request names the latest position that its client has seen. A confirmed leader that lacks it refuses the request, and that client then
  fails all calls with `EIO` and a message that asks for its restart. A client that meets a server with an older map asks a random shard.
  The same holds after a `recover` or a `log/reset` that loses entries, because data versions repeat there too.
- **Rejected design.** Continuing with emptied caches: the open files, locks and working directories of running programs would still belong to the lost state.
- **Test.** `test_clients_after_restore.py`; `RestoredClusterTest`.
- **Cost.** Clients that have seen a lost state no longer continue after a `recover`. Each log entry, request and reply is about 20 bytes longer,
  and a shard keeps one small row for each term with writes. Speed was not measured.
