# A forked child or a wait in a server let a killed client's request follow its retry

Status: fixed

- **Found by** the developer model of the fix for [socket buffers](killed-client-request-follows-retry.md).
- **Symptom.** A program that uses the library forked, truncated a file in a short partition, and was killed. The truncation then cut the
  output of its retry. Likewise, an unlink that was waiting for another shard removed the retry's output.
- **Cause.** The child kept the sockets open, so the kernel kept sending. Servers executed requests whose connection was reset.
- **Fix.** A fork handler closes the outgoing sockets in the child. After its last wait, each change polls its socket, and fails if the
  connection has ended. The event loop learns of a reset too late: Linux first returns the bytes that it has received.
  [A delay in the network](delayed-request-follows-retry.md) has its own fix.
- **Test.** `test_truncation_in_an_inherited_socket_does_not_follow_the_retry` and `test_server_drops_the_unread_truncation_of_a_killed_job`
  in `test_faults_late_changes.py`; `LateNameChangeTest.RunningUnlinkOfACrashedClientAborts`.
- **Cost.** One or two system calls for each change. A running client whose connection breaks repeats the unfinished work. Speed was not measured.
