# After a long pause, a client's first change skipped its lease check

Status: fixed

A tester model found it. A client whose clocks had stopped for 20 minutes unlinked `/run/result`, and deleted the file in the
directory that had been renamed meanwhile.

**Cause.** The router took every reply but `kLeaseUnconfirmed` as a passed check. A shard answers `kRecordsExpired` before the
check.

**Fix.** The repeated request keeps its clock limit.

**Test.** `test_long_client_pause.py`.

**Cost.** None.
