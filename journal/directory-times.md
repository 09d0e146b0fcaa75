# Exact directory times

## Problem

Each holder sent the time of its latest entry change to the directory's home every 80 ms. Two `stat` calls without a change between
them could therefore differ, and `tar` reported "file changed as we read it". The home also compared timestamps of different
machines: with a holder's clock behind, a create left `mtime` unchanged, and with one ahead, it replaced a later `utimens`.

## Options

| Option | Why not |
|---|---|
| A change updates the home before its reply | A round trip and a log write for every create, at one shard for a wide directory |
| `stat` returns the maximum of the holders' times | Wrong when clocks differ, as above |
| **`stat` passes each holder's latest log index to the home** | Chosen |

A range stores the log index and the time of its latest change. The home stores the index that it has merged for each holder. A
higher index sets `mtime` to the change's time, or to one nanosecond after the previous update if that is later. Nothing is sent in the
background any more, so a create writes no queue row.

- The client asks the holders first and the home last. A handoff or a widening merges the old holder's index in its decision, so
  a range that disappears meanwhile loses nothing. The reverse order would miss it.
- The home's reply lists the holders. If the client has missed one, it asks that one and the home once more. A later grant can have only
  concurrent changes.
- A holder waits for the intents that it has when the request arrives, because a parallel commit is acknowledged before its resolution.
  It ignores later ones, which overlap without end in a busy directory.
- A holder reports only a committed index. A new leader would repeat a resolution at another one.
- The indexes of former holders stay, so that a delayed request cannot count a change twice.
- `utimens` first does the same as `stat`. The home refuses it otherwise, which spares files that step.

## Cost

In the simulator, with a 2 ms round trip and a directory on 40 shards, `stat` takes 4.1 ms, and 6.3-7.2 ms after a change, which needs a log
write (means of two calls). A client that does not know the holders needs one more round trip. It sends one request per holder, and waits while
any holder's shard is unavailable. Path resolution and permission checks do not collect the times.

Not tried: returning the holders with every lease, and collecting the indexes in a listing's first round.

## Checking

Directory times in the linearizability model would make all operations in a directory conflict. `tests/history/directory_times.cc`
instead compares each observation with the preceding one: equal if no change can lie between them, different if one must.

## The home's own range

Most directories are narrow, and their home is their only holder. Their `stat` still sent it three requests, or two once the client knew the holders. The home now reads its own
change inside `GetAttributes`, with the same wait for intents and the same record of the access, so it takes one.

A wide directory's `stat` still asks every other holder. The plan for it, which is not built: the home polls them, once for all waiting clients. After a few polls without a change,
a holder logs that it must notify the home before its next change or intent, and the home then skips it. A holder without a range row needs no flag, because its
`AcquireRange` notifies. The set of skipped holders is volatile, and is emptied by a change of the grants, the inode's generation or the cluster map.
