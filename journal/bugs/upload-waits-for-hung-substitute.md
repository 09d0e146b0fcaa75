# A write during a restart waits for a substitute with a hung disk

Status: fixed

**Found by** the campaign's availability run, in 3 of 300 seeds.

**Symptom.** Of five voters one is down, a metadata member's disk hangs, and a blob holder restarts. A write that arrives during the restart does not return within 20 s, although the holder is back after 1 s.

**Cause.** The transfer to the holder had failed, and an upload tried each peer once. It waited for its only other transfer, to the hung disk.

**Fix.** An upload that still lacks copies repeats its failed transfers each second, to the peers that accept uploads and were not full.

**Test.** Seeds 473, 1053 and 1493 in `regression_seeds.txt`.
