# One slow client delays every user of a shared reference

Status: open

**Found by** a tester model.

**Symptom.** One mount's messages take 200 ms, and it links a shared reference. The p99 of the other mounts' calls on that file rises from 18 to 180 ms. On 120
servers, one client with 500 ms raised the p99 of `link` from about 100 ms to 573.

**Cause.** `confirm_sender` reserves the subject `kFile` for a round trip to the client, and every other request for that file waits. A slow participant has the
same effect through the provisional record.

**Proposed fix.** Let links and unlinks of different names proceed beside such a reservation. Omitting the subject removes the delay, but is unsafe.

**Test.** `test_mount_shared_files.py::test_slow_mount_delays_no_link_of_a_shared_reference`. It pauses one mount for 0.5 s.
