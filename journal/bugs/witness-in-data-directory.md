# A `server.conf` in the data directory disables the recognition of restores

Status: fixed

Found by a tester model. The restored copies of a cold backup were healthy at once, and 200 of 200 new files had the ids of abandoned ones.

**Cause.** The default witness directory is that of the configuration file, so the witness was restored too.

**Fix.** A server refuses a witness directory inside a data or blob directory, after resolving symlinks.

**Test.** `test_incomplete_copies.py::test_witness_directory_inside_a_stored_directory_is_refused`.

**Cost.** A server with that layout needs `--witness-directory` at its upgrade.
