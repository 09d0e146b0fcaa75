# The repetition of an interrupted `cluster recover` is refused

Status: fixed

**Found by** a tester model. Release 0.3.0 has it too.

**Symptom.** Two of three servers lose their disks, and `cluster recover` is killed after it has unblocked the groups. Its repetition, which the manual advises, fails with "server 1 is up, not lost".
The shards serve no client until `fsck --repair-names`.

**Cause.** The emptied servers have logs again, and the command refused every named server with a log.

**Fix.** It accepts such a server while one of its shards awaits the repair. No replica with a log counts as lost, as before.

**Cost.** None.

**Test.** `LossyRecoveryTest.RecoveryThatWasInterruptedBeforeItsRepairCanBeRepeated`.
