# An overload of bulk data fails every write

Status: fixed

**Found by** a tester model.

**Effect.** Many mounts wrote at once, and every write failed with `EIO` after 300 s. Readers received one file several times, and the memory of
the servers grew with the clients.

**Cause.** Servers accepted every transfer at once, so each one exceeded its fixed timeout and was sent again.

**Fix.** Admission with bounded memory, and timeouts that follow progress; see [flow-control.md](../flow-control.md).

**Test.** `BulkOverloadTest`. Another model confirmed it with 24 mounts that each wrote 24 MiB to three servers with links of 100 Mbit/s, on four
cores, one run each. 0.1.0 had finished no file after 99 s and 2.06 times the necessary traffic. Now all finish in 50 s, with 1.01 times; the links need 48 s.

**Cost.** One more round trip for an upload to a busy server.
