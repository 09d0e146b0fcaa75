# A request that the network delays can follow the retry of its killed client

Status: open

- **Found by** the developer model of the fix for [socket buffers](bug-killed-client-request-follows-retry.md).
- **Symptom.** A program that uses the library, or a mount itself, is killed while its truncation waits in a router's queue. Its retry
  rewrites the file within the request's lifetime of 2 s, and the truncation then cuts that output. The same holds for a delayed
  prepare of a name change, if its coordinator then fails.
- **Cause.** The request arrives before the reset of its connection. [Forked children and waits inside a server](bug-disconnected-request-follows-retry.md)
  are fixed.
- **Why it is open.** The server receives the same packets at the same times as from a running client on a slow link, whose request
  it must execute. So no protocol that executes a change on one message can prevent it. The server would have to lock the subject of
  every change, and then ask the client whether it still runs. That adds a round trip to each change, and lets a paused client block others.
  It was not built.
- **Rejected design.** Refusing each change that follows another client's makes concurrent writers send their blocks twice, and
  does not cover names.
- **Workaround.** Start the retry a few seconds after the kill.
- **Test.** `test_faults_late_changes.py::test_truncation_that_the_network_delays_does_not_follow_the_retry`, an expected failure.
