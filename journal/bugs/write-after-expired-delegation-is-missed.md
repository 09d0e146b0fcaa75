# An open misses the writes that a mount buffers after its delegation has expired
Status: fixed

- **Found by:** a tester model, before [write delegations](../write-delegations.md) were released.
- **Symptom:** For 0.5 s after a pause of 15 s, other mounts opened a file without the resumed mount's new writes.
- **Cause:** The mount relied on its delegation until a reply lacked it, and then left the buffered writes to the write-back timer.
- **Fix:** The mount relies on a delegation for 10 s after it has sent the acquisition or a renewal that lists it. Later, a `write` is committed before it returns.
  The home checks the expiry in the step that removes the delegation, so that no renewal lies between the two.
- **Cost:** After 8 to 10 s of an outage, a `write` waits for the cluster although the buffer has space.
- **Limit:** A pause that stops the mount's clocks needs [a reply to be noticed](open-misses-write-after-stopped-clocks.md).
- **Tests:** `WriteDelegationTest.OpenSeesTheWritesThatFollowAnExpiry`, and `test_mount_recalls.py::test_open_sees_the_writes_that_follow_a_long_pause`.
