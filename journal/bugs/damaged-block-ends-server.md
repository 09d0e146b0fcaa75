# A read of one damaged RocksDB block ends the whole server

Status: fixed

**Found by** a tester model.

**Symptom.** One bit of a leader's table file is flipped, and a client reads that block. The server exits with status 1, which stops all its replicas. Four
damaged replicas cost four exits. No client saw an error.

**Cause.** `RocksDbReader::check_read` calls `exit_process` for every failed read.

**Fix.** The read throws an `Interruption`, the leader's term ends before any other coroutine resumes, and the host closes that replica. It then opens as after a restart.
[Failed reads of rows](../failed-row-reads.md) has the design and its limits.

**Result.** Four damaged replicas cost four exits before, and none now. In that case the start itself reads the blocks.

**Cost.** The shard of a leader waits for an election timeout, where the exit had refused connections at once. A sole voter's shard stays closed, as it did after the restart.

**Test.** `DamagedBlockTest.FailedReadsUnderLoadAndAGrowthCloseOnlyTheirReplicas`, `RocksDbStoreTest.CorruptBlockInterruptsItsReaderAndFailsNextOpen`,
`test_damaged_block_read.py::test_read_of_a_damaged_block_stops_no_server`.
