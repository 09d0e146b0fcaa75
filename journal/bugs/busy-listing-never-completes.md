# A listing of a busy directory never completed

Status: fixed

A tester model found it. It happened to a client with a round trip of 300 ms, and to 20 pollers on 40 servers.

**Cause.** The holders' barriers of 250 ms had to span a round trip of the client, and the barriers that different listers started
drifted apart.

**Fix.** After two failed attempts, the directory's home takes the snapshot: one round at a time, shared by all waiting clients,
and without any page under the barrier. The barrier doubles after each failure, up to 2 s.

At first each round began again at 250 ms. With 320 holders on a loaded machine, it then failed several times, and listings took up to 25 s.
A barrier now lasts up to twice as long as the previous attempt. In one run each, the longest listing fell from 12.1 s to 7.3 s.

**Test.** `ContentionTest.DistantClientsListABusyDirectory`; `SlowClusterTest.PolledListingsNeedOneSnapshotAttemptEach`. The latter first limited
the longest listing to 3.5 s, which 9 of 32 seeds exceeded, and 11 met if each round began at 250 ms. It now counts the failed attempts: 1 to 3, against 7 to 21.

**Cost.** A new request, `TakeSnapshot`. Writers can wait 2 s instead of 250 ms, but still get half of the time. Speed not
measured.
