# Mixed versions report only a closed connection

Status: fixed

**Found by** a tester model.

**Effect.** A program of 0.1.0 and a current one printed `closed by the peer` instead of naming the version.

**Cause.** The wire version rose, but the protocol name of the handshake did not.

**Fix.** The name is `hlfs/2`.

**Test.** `TlsSessionTest.UnknownProtocolVersionIsRefused`.

**Cost.** None.
