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
A gap remains. The quorum is that of each log's latest configuration, so it misses a time of two voters that has ended between the copies.

## How a recovery elects a learner

| Option | Result |
|---|---|
| The learner becomes the only voter, as in a restore | Not built. Two voters that were named as lost and return together could elect a leader with a higher term, and overwrite the new log |
| Each replica decides from its probes | Not built. A replica that has not restarted has no reports, and two equal learners could both act |
| **The command adds that learner to the voters** | Chosen. It is one change of the configuration, so every quorum intersects the former ones |

So two dead voters still need empty servers at their addresses. The command now says that after 15 s, instead of timing out.
