# A paused writer delayed large reads of other files by up to 2 s

Status: fixed

- **Found by** a tester model, as a regression of [the confirmation of changes](delayed-request-follows-retry.md), which fixes a loss of data and therefore stays.
- **Symptom.** A writer paused while its change awaited a confirmation, and about 24 or more reads of 4 MiB of that file arrived. Large reads of other files on that
  server then waited too, for 1.9 s in the test.
- **Cause.** A read waited for the reservation after its admission, so it held its share of the server's budget.
- **Fix.** A read that waits for a reservation or for the lock of its inode returns its share, and queues for it again afterwards. Refusing such reads instead would starve them while the
  reservations of a distant writer overlap.
- **Tests.** `test_paused_writer.py`; `FlowControlTest.WaitingDownloadsLeaveTheBudgetAndQueueForItAgain`.
- **Limit.** A large write that waits keeps its share, because its payload is already in memory.
