# A server could not start on a full disk
Status: fixed

A tester model filled a disk with another program. The server exited at every start, because RocksDB writes a new manifest.

**Fix.** Each database keeps a small file whose space it frees for the open. A replica that still finds no space stays closed and is retried, while the server runs.

**Test.** `test_servers_start_and_serve_without_any_free_space`. **Cost.** 64 KiB for each replica, and 1 KiB for each table file.
