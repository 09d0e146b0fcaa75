# A read of one damaged RocksDB block ends the whole server

Status: open

**Found by** a tester model.

**Symptom.** One bit of a leader's table file is flipped, and a client reads that block. The server exits with status 1, which stops all its replicas. Four
damaged replicas cost four exits. No client saw an error.

**Cause.** `RocksDbReader::check_read` calls `exit_process` for every failed read.

**Proposed fix.** Close only that replica, and rebuild it as after a scrub. At least verify all rows of the server at the start after such an exit.

**Test.** `test_damaged_block_read.py::test_read_of_a_damaged_block_stops_no_server`.
