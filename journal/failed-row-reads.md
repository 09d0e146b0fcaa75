# Failed reads of rows

Reads of rows are synchronous and return no error. A damaged block therefore [ended the whole server](bugs/damaged-block-ends-server.md): four damaged replicas cost four exits.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Return a `Result` from every read | It changes nearly every handler, and each new error path would be untested |
| Return "no row", and suppress the replica's output | The caller continues with a wrong answer. It would fail assertions, and the sweep deletes blobs that have no row |
| Verify all rows at each start | It misses damage that appears later, and lengthens every start |
| Throw, and destroy the replica | Chosen. Coroutines are already canceled by destruction at the end of a term |

## Design

1. The database writes `CORRUPT` and throws `RowReadError`. The store records that in its `ReadFailure`, and throws `Interruption`.
2. The exception unwinds the task. Its `TaskScope` keeps it suspended, so no waiter takes it for finished. A timer, an event or an RPC handler just ends.
3. From the throw on, the leader proposes nothing, because destructors run on incomplete state. Its term ends before any other coroutine resumes.
4. At its next tick the host destroys the replica, flushes the store, and only then returns the log in memory to the shared log. That log lacks the applied entries, so
   returning it earlier would let a rewrite release the only records of unflushed rows.
5. The replica opens as after a restart: once a peer reports a copy the rows are rebuilt, and a last copy is verified until it is readable.

A task that does not belong to the replica would stay suspended for ever. Each interrupted task holds a token, and if one outlives the replica the server exits as before.
fsck's requests catch the exception instead. A disk job that meets the damage leaves that table out of the cache, and reports damaged rows like a compaction.

## Tests

The simulator fails 0.25 to 2% of one server's database reads during a growth under load. In 408 seeds no server exited, and every history was correct.

## The server still ends

- if the flush of step 4 fails, or the replica is suspended by a restore;
- if a destructor reads the damaged block, or a timer of the map group does. The map's rows are in memory up to 1 MiB.
