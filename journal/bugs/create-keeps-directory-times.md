# A create left its directory's times unchanged

Status: fixed

A tester model found it. Of two concurrent creates, the one that started first and committed last did not change the directory's
`mtime`.

**Cause.** The home discarded a change whose timestamp was not above the current time.

**Fix.** The home recognizes a new change by its log index, and then always advances the times
([directory-times.md](../directory-times.md)). The tester's script still produced the overlap in 37 directories, and all got new
times.

**Test.** `DirectoryTimesScenario`; `FileTimeTest.DirectoryTimeAdvancesAfterAChangeOnAServerThatIsFarAhead`.

**Cost.** See that entry.
