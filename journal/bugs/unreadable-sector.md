# One unreadable sector prevented every start
Status: fixed

A tester model made one sector of a log segment, a state file or a table file return `EIO`. The server exited at every start, or at the same compaction after each.

**Cause.** Only a wrong checksum led to a rebuild.

**Fix.** A state file or log segment that fails two reads is corrupt. After an I/O error of RocksDB, the server reads the database's files, and takes an unreadable one for corruption.
The safeguards of `bug-latent-row-damage.md` apply.

**Test.** `test_server_with_an_unreadable_file_is_rebuilt`. **Cost.** An error that lasts 200 ms at a start causes a rebuild.
