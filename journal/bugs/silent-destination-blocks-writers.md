# A move kept its file locked while the destination was silent
Status: fixed

A reviewing model found it in the code. The simulator reproduced it with a paused majority of the destination, and a source that shares no group with its leader.
Between peers, the timeouts of other calls close the connection after about 4.5 s.

**Cause.** The last blobs are staged under the file's locks, with a timeout of 60 s.

**Fix.** While writers wait for a staging request, the source pings the destination every second, and abandons the attempt after 3 s without an answer.

**Test.** `SilentDestinationTest.LockedFileIsReleased`. **Cost.** Such an attempt is repeated from its start; not measured.
