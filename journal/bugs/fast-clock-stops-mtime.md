# One fast clock stopped all file times

Status: fixed

A tester model found it. After one `hlfs ls` from a client that was 10 minutes ahead, two writes 3 s apart got times 25 ns apart,
and `rsync` skipped the changed file. A corrected step of a server's clock reversed the order of times.

**Cause.** Servers adopted the wall clock of every client. A hybrid clock that was ahead advanced by 1 ns per call, and kept a
lead of any size while its peers adopted at most an hour.

**Fix.** A client uses its wall clock only while that agrees with a server's, within the round trip. A clock that is ahead runs at
7/8 of real time, and a lead above an hour is discarded. Leases and priorities use a separate time that never decreases.

**Test.** `FileTimeTest`.

**Cost.** 10 bytes in each request; speed not measured. If the clock of shard 0's leader steps back by less than an hour, file
times stay ahead for eight times that step.
