# Five voters, three of which hold blobs

**Problem.** A restarted voter waits for every other voter, because its disk may be old ([raft-recovery.md](raft-recovery.md)). After a power loss with
one dead server, or with two servers down, shards waited for an operator. Three voters cannot tolerate both a missing member and an old disk.

**Decision.** Five voters, and a quorum of four if it needs a restarted one. [The manual](../docs/internals/replication.md#unconfirmed-voters) has the rules.

## Options

Only the last was built, so the others' results are reasoned.

| Option | Two failed servers | Power loss and one dead server |
|---|---|---|
| Log positions that other servers record lazily | Blocks | Serves, but an old disk loses the unrecorded entries |
| Two witnesses of positions | Blocks writes | Blocks if only the dead server has a witnessed entry |
| Commit on all three; the map removes failed members | One copy remains | Serves. Each commit waits for the slowest disk |
| **Five voters, three blob holders** | Serves | Serves |

## Weaker quorum rules

Each is a patch in `tests/simulation/mutations`, and `RaftQuorumTest` fails with each.

| Rule | Counterexample |
|---|---|
| `confirm-by-majority-of-reports` | The fourth voter is a candidate with a forgotten vote. The replica votes again, and the term has two leaders |
| `count-unconfirmed-voters` | The same |
| `discount-only-votes`, `attest-while-unconfirmed` | The old disk has forgotten a later term, and completes the majority of a deposed leader |
| `confirm-by-earlier-entry` | That leader confirms it by an old entry |
| `count-cumulative-acknowledgment`, `count-vote-in-earlier-election` | Two disks that were old at different times are in one quorum |
| `vote-ignores-candidate-nonce` | A server with an old disk wins the same term twice |

Random faults are a weak check of these rules. With independent faults, 2,000 seeds of `RaftRandomFaultTest` found a violation for only one of the eight,
since three answers to a probe usually reveal the term. The test now has a directed fault that erases a vote; its rate of detection is not measured.

## Further decisions

- **The probe stays.** All answers still confirm a replica, so three voters behave as before, and a healthy group needs no entry and no wait for a lease.
- **A confirmed replica can vote unconfirmed.** Otherwise a server that reports the longest log after a power loss, and then dies, blocks every election.
- **One of five voters is not excluded.** Four voters need the same quorums, and a returned learner counts for nothing in a power loss. [Passive voters](passive-voters.md) later replaced this rule.
- **A learner among four or more voters is not confirmed by a majority of answers.** Its forgotten acknowledgment can still commit its promotion afterwards.
- **`AppendGate` and late transfers stay.** The plan was to delete them. But groups of three voters need them, and the gate makes a holder's acknowledged
  index prove that it has the blobs, which is all that a substitute needs to know.
- **A restore uses the longest log of a blob holder.** A newer copy of a metadata member references blobs that no copy has.

## What failed

- Two paused holders delayed ten uploads by 1.4 s, because their backlogs limited the rate although substitutes had the copies. Such a holder now gets no further
  transfer while it has a backlog, and the uploads take under 0.9 s.
- A new cluster elected its leaders after 1 s, and not the preferred ones: a replica that had joined unconfirmed kept waiting for a lease after the last answer.
- A lost server's shard drained before its rebuild, because that check looked only for excluded members.

## Measurements

One run each, with 16 or 20 servers on three processors of a heavily loaded machine, at 100 calls per second. The share counts calls over 3 s while at most one domain was down.

| Scenario | Share |
|---|---|
| Two servers down; a restart 2 s after a crash; a crash during a reboot; consecutive pauses; a restart 2 s after the loss of one of five domains | 0 in each |
| All servers crash, and one stays down | 1.05%, the longest 3.6 s; no error and no operator |

[five-voter-figures](five-voter-figures.md) has the CPU time and the latency.
