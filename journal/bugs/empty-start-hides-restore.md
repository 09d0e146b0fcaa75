# A start with an empty directory erases the evidence of a restore

Status: fixed

Found by a tester model. The servers ran empty, and the copies were put in place one by one. The cluster served without the command: 155 of
400 links failed, and 33 of 200 new files repeated an id.

**Cause.** A new log wrote its low sequence to the witness, so every later copy looked current. The same held after a rebuild, a quarantined
log, or a restored server's catch-up.

**Fix.** Such a log adds an offset from the wall clock to its witnessed sequence. A new log changes the witness only once it knows a leader,
so the directories that it has replaced by mistake can still return without a command. A log id in `.progress` would have changed that
file's format, and a crash between the two writes would have made a current directory look old.

**Test.** `test_incomplete_copies.py::test_start_with_empty_directories_keeps_the_witness` and
`::test_backup_from_before_a_rebuild_of_each_server_counts_as_restored`.

**Cost.** One write of `identity` for each such log.
