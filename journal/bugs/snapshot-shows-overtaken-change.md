# A killed client's change followed a snapshot

Status: fixed, apart from one case without a reproduction

- **Found by** a tester model, with a proxy that delays a client's messages by 500 ms.
- **Symptom.** A client is killed while its answer to the probe of a link, unlink or rename is in transit. A snapshot that begins after its end lacks the change, which takes effect afterwards.
  Since name changes [overtake each other](../shared-references.md), that snapshot could also have a later unlink of the same file.
- **Cause.** A marker was no access, and waited for no reservation. The cut waits only for transactions whose intents are all prepared, so not for a change within one shard.
- **Fix.** A marker is an access to all subjects of its shard. A probe that it overlaps is repeated, and so is the confirmation of a name change that is still undecided.
  Letting the cut wait for the reservations was rejected: one slow client would delay every call or fail the snapshot.
- **Cost.** A change needs a confirmation, which is one round trip, if its client has had no reply from that shard since the marker. This was not measured.
- **What remains,** from reading the code: a change with a provisional record is not confirmed again while it waits for that record's log entry, or by a later leader.
- **Test.** `SnapshotBesideReservationTest`.
