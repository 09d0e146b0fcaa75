# A change returned a link count without a killed client's link, which a recovery then committed

Status: fixed

- **Found by** the developer model of [the fix for `stat`](delayed-name-change-follows-stat.md), as a case that it left. Another model reproduced it, in the simulator only.
- **Symptom.** A client ended while its link was undecided. Another client's `link` or `set_attributes` in the C++ library then returned the link count 2 or 1.
  After a leader change, a `stat` showed one more, although no other client ran.
- **Cause.** A recovery commits a provisional transaction without a confirmation, and only reads waited for such a transaction.
- **Fix.** A change of attributes waits as a `stat` does. A link, unlink or rename waits if another client has a provisional transaction of the file. The links of one client still pipeline,
  and so do confirmed links, which have no provisional record.
- **Test.** `LinkCountsTheUndecidedLinkOfAKilledClient` and `ModeChangeCountsTheUndecidedLinkOfAKilledClient` of `ParallelCommitScenario`; the case `link_chmod` of `DelayedChangeTest`.
- **Cost.** The first link to a shard that has stopped answering delays these changes of its file by up to 3 s, which `LinkToASilentShardDelaysAnotherClientsLinkOnlyOnce` bounds.
  An earlier version of `UndecidedLinkBlocksReadsButNoOtherLink` required another client's link to overtake, and so required the outdated count. It now requires that of the same client.
- **Rejected design.** The later change could withdraw the provisional record instead of waiting. The first transaction would then have to repeat its confirmation after
  each wait of its commit.
