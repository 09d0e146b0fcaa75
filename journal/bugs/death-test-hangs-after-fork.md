# A unit test hung after fork()
Status: fixed

- **Found by:** `TableDamageTest.ScanDoesNotEndSilentlyAtTheDamagedFirstBlockOfAFile`, in one sanitized run of seven.
- **Cause:** Its death test forked while a background thread of RocksDB held the database's mutex. The child waited for that mutex until ctest's timeout.
- **Fix:** The test uses GoogleTest's `threadsafe` style, which executes the program again. The product was not involved.
