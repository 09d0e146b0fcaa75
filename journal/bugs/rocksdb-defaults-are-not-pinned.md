# Correct scans and the table format depended on RocksDB options that nothing protected

Status: fixed

- **Cause.** In RocksDB 7.8, an iterator that handles range deletions ignores a read error at the start of a table file. Only `ignore_range_deletions` avoided that,
  without a comment or a test. `format_version` and the checksum type followed the linked library.
- **Fix.** Both are set to the values that all existing files have.
- **Test.** `TableDamageTest.ScanDoesNotEndSilentlyAtTheDamagedFirstBlockOfAFile`.
