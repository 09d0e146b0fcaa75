# A group with five voters keeps five

**Problem.** Eight bugs had one cause: five voters inherited the exclusion of three, which takes a voter out of the configuration.

| Rule | Result |
|---|---|
| Exclude the voters that are down, until two remain | A slow shutdown, or one during a move, ended with two or three voters. The next start needed all of them |
| Exclude none while only one is down | A restarted voter then needed a commit by four of five. A voter that lagged, or had an empty, full or hung disk, prevented it |
| Promote a learner at once, and remove the leaving voters last | A move had six voters for hours, sometimes three in one domain |

The first two pull in opposite directions: a shutdown needs all five voters in the configuration, and a restart needs the dead one out of it.

**Decision.** The exclusion does two jobs, and only one is needed. It ends the wait for a server's answer, and it makes the quorum smaller. With five voters it now does only the first.
[The manual](../docs/internals/replication.md#passive-voters) has the rules.

## Why it is safe

Every quorum is still a majority of the five, with [one more member](five-voters.md) if it needs unconfirmed ones. So only one step is new: a restarted voter is confirmed without
the answers of the excluded voters. At most one disk is old.

1. A leader or candidate that has a forgotten promise of that voter is not passive. So it answers, reports its term, and discards the promise.
2. If the voter itself has led, each of its quorums had a second active voter, which answers with that term and those entries.
3. Both hold for the configurations next to the reported one, since an excluded voter is passive in them too. A later configuration follows a commit, which by 2 an answer reveals.
4. Two damaged disks can hide a commit whose third copy is on an excluded voter. A restart therefore awaits all voters [if an empty disk may be one of two](bugs/old-and-empty-disk-hide-commit.md).
5. Two confirmed voters of three active ones intersect every quorum, so [their third member](bugs/returned-voter-gives-no-majority.md) may be unconfirmed.

## Options

The others were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Keep three voters instead of two | The start after a slow shutdown needs all three, since any two could have committed alone |
| A command that suspends exclusions before a shutdown | Does nothing for a loop over ssh or a failing power supply |
| Count a voter that lags, or has an empty, full or hung disk, as down | Makes shutdowns worse, and an idle shard does not show a hung disk. Such a voter answers probes, so nothing has to detect it |
| Confirm a voter by the two other current ones, without an entry | It may have formed a quorum with the two absent voters, and forgotten that |
| Let an excluded voter campaign | Two candidates can win one term with the two votes of an old disk |
| **Passive voters** | Chosen |

A first design missed that a passive voter with the longest log blocks every election that needs it: it may not lead, and votes for no shorter log. The leader therefore sends it an
entry only once that is committed, or has been on two active voters for a tick. It [still blocks](bugs/passive-voter-with-longest-log-blocks.md) if both of those fail.

## Replacing a voter

| Option | Result |
|---|---|
| Count the leaving members in the planner | With three domains of two voters each, no server is eligible |
| Remove first | Four voters, of which one domain has two |
| Promote and remove in consecutive entries | A domain that fails between them blocks the group until it returns. With hundreds of groups moving, one is usually in that state |
| **The same, with the quorums of joint consensus in between** | Chosen. For one exchanged voter they are four of six, or three of the four that stay |

A leaving blob holder whose blobs are still needed stays as a learner.

## Cost

- A shard stops while three of its five voters are down. Before, it continued with two if they had failed over 5 s apart. No rule can offer both: after a commit on two servers,
  one of them can fail while the other returns with an old disk.
- An upload beside two dead voters needs all three others, where two sufficed, unless one of them is [full](bugs/full-voter-beside-two-excluded-fails-uploads.md).
- Each stop of a server adds four small entries to the log of each of its groups.
- A server that stays down for the replacement timeout is still replaced. In a cluster of five servers its groups then have three voters, and [their rules](bugs/shutdown-after-replacement-blocks.md).
