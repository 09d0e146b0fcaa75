# The scrub counted a failed repair as a success
Status: fixed

A tester model corrupted 60 blobs on a full disk. After a pass, none was repaired, and the status was healthy.

**Cause.** `repair_blob` ignored the result of its write, could not use the reserve, and never recreated a directory that had disappeared.

**Fix.** The scrub counts and logs a failed write, and retries it every 5 minutes. The replacement of a file may use half of the reserve. A put that
finds no directory makes the next one create it.

**Tests.** `FailingDiskTest.Scrub*`. **Cost.** The retries read up to 1,024 blobs of each replica; not measured.
