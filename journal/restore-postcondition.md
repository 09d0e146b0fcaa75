# What a restore or a recovery may discard

**Problem.** Five bugs had one cause: `cluster restore` and `cluster recover` succeeded unless they recognized a loss. They inferred a
log's blobs from its server's role, and a group's voters from the map.

**Rule.** Both keep the newest state whose content exists. A restore needs consent for anything that may predate the first copy.

## Which log a restore continues

The servers do not know when their copies were taken. A cold backup after a slow shutdown looks like a rolling one: some logs are longer.

| Option | Result |
|---|---|
| A blob holder's log first (release 0.3.0) | Lost 68 to 72 acknowledged files of a cold backup, and gave `EIO` for 283 to 290 of 400 beside a full holder |
| Always the longest log | Not built. In a rolling backup, two of five last copies are a metadata member's, whose new blobs no copy has |
| The longest log without a lost blob | Not built. One damaged blob would silently discard hours of writes in favor of an excluded member's log |
| The longest log with the fewest lost blobs, but none below one that a quorum may have | A wrong first guess: when roles and members change between the copies, the quorum's log lacks blobs too. 6 existing simulation tests ended with lost blobs, although an older log had all of its own |
| **The same, and with consent also a complete log below the quorum's**, unless a holder's log or an exclusion is in between | All pass. Chosen |
| Merge the logs file by file | Not built. It would also have to undo renames and rewrite snapshots |

The price of the rule is a false alarm: a rolling backup across a change of members can need `--accept-data-loss` and lose nothing old.

## Which copies have every write from before the backup

Three rules answered this differently: a quorum of a log's latest voters, a majority of the copies, and all copies. Each failed beside servers that were down
([bug](bugs/lagging-copy-counts-as-current.md)).

| Option | Result |
|---|---|
| Each log reports its smallest set of voters since some index | Not built. The logs are compacted, so it needs a new row |
| Keep every name that an entry still has | Not built. Every rename during a backup could leave two names |
| Compare the file's change time with the time of the entry's range | Not built. It tells which of the two is later, but not whether a new entry has replaced an old one |
| **Ask whether the voters of the shorter log could have committed an entry after its end** | Chosen. The first missing entry needs a quorum of that configuration, whatever follows. It needs no stored state, so a repeated command gets the same answer or a more cautious one |

## How a recovery elects a learner

| Option | Result |
|---|---|
| The learner becomes the only voter, as in a restore | Not built. Two voters that were named as lost and return together could elect a leader with a higher term, and overwrite the new log |
| Each replica decides from its probes | Not built. A replica that has not restarted has no reports, and two equal learners could both act |
| **The command adds that learner to the voters** | Chosen. It is one change of the configuration, so every quorum intersects the former ones |

So two dead voters still need empty servers at their addresses. The command now says that after 15 s, instead of timing out.
