# Frequent snapshots kept a slow client's reservation without limit

Status: fixed

- **Found by** a tester model. No release has the bug.
- **Symptom.** With a round trip of 1.1 s and a snapshot each second, an unlink never ended, and a healthy mount's `stat` of that file waited for over 36 s.
- **Cause.** [A marker repeats a running probe](snapshot-shows-overtaken-change.md), and the reservation lasted through all repetitions.
- **Fix.** After the second probe the request fails with `kConflict`, which releases the readers, and the client repeats it.
- **Limit.** Such a change succeeds only once a round trip of its client fits between two snapshots.
- **Test.** `SnapshotBesideReservationTest.FrequentSnapshotsDoNotProlongTheWaitOfAStat`.
