# One slow client delayed every user of a shared reference

Status: fixed, except for `stat`

- **Found by** a tester model.
- **Symptom.** One mount's messages take 200 ms, and it links a shared reference. The p99 of the other mounts' calls on that file rose from 18 to 180 ms. On 120
  servers, one client with 500 ms raised the p99 of `link` from about 100 ms to 573.
- **Cause.** `confirm_sender` reserved the whole file for a round trip to the client, and every other request for that file waited. A slow participant had the
  same effect through the provisional record.
- **Fix.** A name change reserves only its names, the link count and `ctime`. Only a request that shows those values waits for it ([design](../shared-references.md)).
- **What remains.** A `stat` of that file still waits for the slow client. [No protocol avoids that](../shared-references.md#why-a-stat-waits) unless it starves that client, or lets a killed client's change follow the `stat`.
  That argument requires only the delay of one message. The wait is a whole round trip, and 2 s for a paused client, whose change could be aborted earlier.
  `test_faults_late_link_count.py::test_unlink_of_a_paused_client_delays_a_stat_briefly` is marked as expected to fail.
- **Test.** `SharedReferenceTest`; `RoundTripTest.OnlyAStatWaitsForTheLinkOfASlowClient`; `HiddenLinkCount/DelayedChangeTest`; `test_link_count_model.py`;
  `test_mount_shared_files.py::test_slow_mount_delays_no_link_of_a_shared_reference`. The last one required two links within 0.5 s of a pause. It now requires that no request has waited for a reservation, and permits a longer time only if none has waited for a lock, a lease or a delegation either. That does not depend on the machine's speed.
