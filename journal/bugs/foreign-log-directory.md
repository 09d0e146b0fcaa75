# A server deleted another program's `log/`
Status: fixed

A tester model joined a server whose data directory had an unrelated directory `log`. The server deleted it recursively, and overwrote a file `identity`.

**Cause.** Every directory without an identity counted as empty, and a log without `log/identity` was removed.

**Fix.** That removal no longer exists. A server without an identity refuses foreign content under each name that it uses (`foreign_files.cc`), and so
does a new blob directory for its file `probe`. A foreign file with such a name whose size is a multiple of 4,096 bytes still looks like a damaged state file.

**Test.** `test_directory_with_files_of_another_program_is_refused`. **Cost.** A few lookups at the first start.
