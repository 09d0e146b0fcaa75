# A server exits if its replicas need more descriptors than its limit
Status: open

The descriptor test showed it once a server had eight shards: their replicas hold about 200 descriptors, so below a limit of about 512 an open or a flush can fail, which ends the process.
Nothing is lost.

**Cause.** Each database keeps all of its files open. No fix was attempted. It needs a bounded table cache, and reads that survive a failed open, which
they now take for corruption.

**Test.** `test_server_runs_with_fewer_descriptors_than_its_replicas_hold`, an expected failure.
