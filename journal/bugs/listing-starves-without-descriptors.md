# A listing can starve while servers lack descriptors
Status: open

- **Found by:** repeated runs of the integration tests on a loaded machine.
- **Symptom:** With 400 clients and 256 descriptors for each server, `hlfs bench` reported one error. In one of eight repetitions, with
  four clusters on four cores, two final listings failed after 60 s because their snapshots were gone. No answer was wrong.
- **Cause:** The servers keep closing connections: 25,670 in one run. A snapshot expires unless its client confirms it within 10 s, and
  the attempts that failed this way used up the timeout before the client asked the directory's home for a snapshot.
- **Fix of the listing:** The timeout for restarts now begins with that request. `SlowClusterTest.ListingSucceedsIfEachOfItsRequestsDoesInTime`
  gets the same error without it. A listing can now take longer than its timeout while its requests succeed.
- **Partial fix of the connections:** A server wasted most of its handshakes in three ways, so any request could starve.
  1. It evicted handshakes that were only waiting for its own processor. Now it evicts only peers without a ClientHello.
  2. It started handshakes just before their clients' timeout. While handshakes are at their limit, it now closes sockets that have waited for half of that timeout.
  3. It closed connections before their first request or its reply. These now count as idle 5 s later than answered ones.
- **Results:** Errors of the test's workload, with the servers and the benchmark moved to one core of a loaded machine. One run before, and two after:

  | Busy loops on that core | Shards per server | Before | After |
  |---|---|---|---|
  | 0 | 1 | 49 in the setup | 0, 0 |
  | 6 | 1 | 98 | 0, 2 |
  | 6 | 8 | 211 | 0, 37 |
  | 50 | 1 | 222 in the setup | 7 and 152 in the setup |

  The first of the two runs dropped old sockets at any load, and also those whose client had left.
- **Why it is open:** Nothing bounds the wait for a connection. With little processor time, requests still exceed the benchmark's timeout of 60 s.
- **Cost:** A peer that stops after its ClientHello keeps a handshake slot for 5 s instead of 1 s.
- **Failed attempts:** Beside fifty loops, dropping only sockets whose client had left gave 3 errors, and also evicting no handshake gave 44 (one run each).
- **Not tried:** To stop accepting while every connection awaits a reply. Beside nine busy loops on three cores, both cases of the test passed, in 55 and 97 s, so that load
  gave no failure to compare with.
- **Tests:** `test_faults_resources.py::test_more_clients_than_descriptors_are_served`; in `TlsNetworkTest`, `OverloadedListenerStartsNoHandshakeCloseToItsTimeout` and
  `DescriptorLimitClosesAnAnsweredClientBeforeAnOlderOneWithoutAnAnswer`.
