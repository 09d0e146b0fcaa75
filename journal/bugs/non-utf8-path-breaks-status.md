# A path that is not UTF-8 makes the status of a blocked server unreadable

Status: fixed

**Found by** a tester model.

**Symptom.** A data directory's path has a Latin-1 byte, and one replica cannot open its rows. `hlfs status` fails with "no server answers: malformed reply".

**Cause.** `ReplicaStatus.blocked_reason` is a proto3 `string` with the error's path, and protobuf refuses a message whose string is not UTF-8. From the code,
`ShardReport.blocked_reason` has the same fault.

**Fix.** Both fields are `bytes`, which has the same encoding. The remaining `string` fields hold addresses, failure domains and the program's own names.

**Test.** `test_data_directory_paths.py::test_status_reports_a_blocked_replica_below_a_path_that_is_not_utf8`.
