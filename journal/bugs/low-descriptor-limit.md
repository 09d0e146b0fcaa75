# A server with a low descriptor limit started, and exited later
Status: fixed

The descriptor test showed it once a server had eight shards: their replicas hold about 200 descriptors, so below a limit of about 512 an open or a flush could fail, which ends the process.
Nothing was lost.

**Cause.** Each database keeps all of its files open, and nothing checked the limit.

**Fix.** A server requires 64 descriptors for each of its shards, and at least 256. It checks that at its start, in `cluster create`, and before an empty
directory becomes a member, and names both numbers. A bounded table cache, which would let it run with less, was not built.

**Test.** `test_low_descriptor_limit.py`.

**Cost.** A server with a lower limit no longer starts. The check is a minimum: each table file, of up to 64 MiB, takes one more descriptor. The systemd unit allows 524,288.
