# A delayed request of a killed client can follow a retry that starts at once

Status: open

- **Found by** the developer model of the fix for [socket buffers](bug-killed-client-request-follows-retry.md).
- **Symptom.** A program that uses the library forks, truncates a file in a short partition, and is killed while its child lives. Its
  retry rewrites the file within 2 s, and the truncation then cuts that output.
- **Cause.** The child keeps the socket open. A request in a router's or a server's queue outlives its sender too, also if that is a
  mount's own process (not reproduced). The server cannot tell it from the slow request of a running client before it expires.
- **Rejected designs.** Refusing each change that follows another client's makes concurrent writers send their blocks twice, and
  does not cover names. A confirmation by the client can be delayed like the request.
- **Workaround.** Start the retry a few seconds after the kill.
- **Test.** `test_faults_late_changes.py::test_truncation_in_an_inherited_socket_does_not_follow_the_retry`, an expected failure.
