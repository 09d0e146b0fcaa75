# A replacement of damaged rows counted as installed after its commit had failed
Status: fixed

A reviewing model found it in the code, and a simulated disk with too little space for the last flush reproduced it. The server logged an installed
snapshot and reset its count of failures, which decides when damaged rows are deleted to make space. No data was lost in those runs.

**Cause.** `Replica::install_snapshot` took an applied index equal to the snapshot's for success. A replacement can have that index from the start.

**Fix.** The commit's status decides.

**Test.** `DamagedStateTest.ReplacementWhoseCommitFailsIsNotInstalled`. **Cost.** None.
