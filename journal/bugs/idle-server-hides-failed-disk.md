# An idle server hid its failed disk
Status: fixed

A tester model failed the data disk of an idle server. The status stayed healthy, and `ok-to-stop` approved a stop that ended all service.

**Cause.** Only blob directories were probed. **Fix.** An idle server writes one log record every 10 s, and stops if that fails.

**Test.** `FailingDiskTest.IdleServerNoticesItsFailedDisk`. **Cost.** One sync of 4 KiB every 10 s.
