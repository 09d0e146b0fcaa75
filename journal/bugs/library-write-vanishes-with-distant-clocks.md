# A library client's write vanished while the servers' clocks differed by over an hour
Status: fixed

- **Found by:** seed 197 of the campaign, in a build with the [fence of library clients](late-library-write-overwrites-synced-file.md). No release has the bug.
- **Symptom:** `flush` succeeded, but 44 of the write's bytes kept the value that another client had written 1.4 s before.
- **Cause:** After steps of their clocks and a power loss of all servers, the client followed a server whose clock was too far behind to adopt the home's timestamps.
  A mount's fence has the home's time from its delegation, but a library client's has only its own until the first renewal. The home took the write for one that was 44 minutes late,
  and ordered it before the other change.
- **Fix:** A library client's `buffer_time` exceeded the file's change time that it knew. [Data versions](clock-step-drops-mount-write.md) have replaced that.
  The home also [refuses an overtaken write](late-library-write-overwrites-synced-file.md) instead of dropping bytes, which alone gave this seed `EIO`.
- **Remains, by the code:** With such clocks, a write within 2 s of its open gets `EIO` if another client has changed its bytes since that open.
- **Test:** `WriteFenceTest.LibraryWriteWithAClockFarBehindReplacesTheChangesThatItsClientHasSeen`.
- **Follow-up:** A change time in the future also made `renew_fence` miss the client's pause, so it repeated a refused write over the retry's output.
  `RetryKeepsItsOutputInAFileWhoseChangeTimeIsInTheFuture` showed that once overtaken writes were refused. It now compares the write's own time.
