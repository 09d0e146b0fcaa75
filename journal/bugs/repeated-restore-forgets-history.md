# A repeated restore forgets the history that the first attempt has abandoned

Status: fixed

Found by a tester model. A cluster in history H1 was restored from a backup of H0, giving H2. The backup was put in place again, giving H3. Servers that had joined in H1 kept serving
their map, and 7 of 8 new clients that listed them failed every call.

**Cause.** Only the witness directory knows a history that is later than the backup. It stored one id, and H2 had overwritten H1.

**Fix.** The `.abandoned` file accumulates the abandoned ids of every map that the server stores, and the command adds them to the new map.

**Remainder.** [A restore without any witness directory](restore-without-witnesses-misses-history.md).

**Test.** `RestoredContentTest.RepeatedRestoreAbandonsAllEarlierHistories` and `WitnessDirectoryTest.UpdateOfARestoredDirectoryKeepsTheAbandonedHistories`.
