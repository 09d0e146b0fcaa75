# The decision shard coordinates

## Problem

link, unlink, rename, rmdir, handoffs and moves change rows on several shards. The starting design had three roles: a
coordinator that logs the participant list, participants with intents, and a decision shard that holds no lock. It needed
logged aborts and a watermark per coordinator, because a duplicate "decide" or "prepare" that arrives after everyone has
forgotten the transaction would apply it twice.

## Options

These were compared by counting messages and log entries, before any code existed. The second was built first;
[parallel-commit.md](parallel-commit.md) adds the third to it, without an intent that readers of the file wait for.

| Option | Round trips: link / rename on 3 shards | Log entries for a link | Recovery state |
|---|---|---|---|
| Separate coordinator and decision shard | 4 / 5 | intent, decision, resolve, watermark | coordinator record, outcome, logged abort, watermark |
| The decision shard coordinates, presumed abort | 4 / 4 | intent, decision, resolve, record deletion | commit record |
| Parallel commit | 2 / 2 | the same, plus an intent on the file | intent on the hot file |

With the decision shard as the coordinator there is no "decide" message, so none can be duplicated. "Not running in this
term and no commit record" then means aborted, without a log write: a new leader serves only after it has applied every
earlier term. The coordinator's own rows need locks in memory only, since a leader change aborts the transaction anyway.

The remaining danger is a duplicate prepare that arrives after the resolve, while the commit record still exists: it would
be told "committed" and apply again. Two fixes were considered: list the acknowledged steps in the commit record, or never
send a prepare twice. The second is free, because TLS delivers at most once and a prepare with an unknown outcome can
simply abort its attempt.

The price: a client must know the file id to find the coordinator, so an unlink with a cold cache costs one more lookup.
The kernel has always just made that lookup, and the library remembers recent entries.

## Consequences

- **Prepares return data, in phases.** The old holder of a handoff locks its buckets and returns the entries, and the new
  holder prepares afterwards. That is one more serial log write than parallel prepares, but there is no version to validate,
  so a handoff cannot lose to writers. A replacing rename learns the replaced file from its prepare in the same way, so 50
  writers that replace one name never fail on an outdated expectation.
- **The old home decides a move**, not the new one. It blocks changes in memory while the new home prepares, and serves
  reads until its decision.
- **A waiter queues at once.** With plain wait-die, a handoff that waits for a directory's entry locks could be overtaken
  forever by new ones. Here a request is visible as a holder while it waits, so younger ones die.
- **A deadlock found on paper.** A rename holds its source entry and waits for a grant; the grant waits for a handoff's lock
  at the home; the handoff waits for the source entry. So a grant request carries its transaction's priority and takes part
  in wait-die.
