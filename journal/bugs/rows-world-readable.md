# Every local user could read the rows
Status: fixed

A tester model found the content of a private file with `grep` in a table file, as user 65534. The data directory was a mount point of mode 755.

**Cause.** Subdirectories had mode 0777 minus the umask, and RocksDB creates its files with 0644.

**Fix.** Directories are created with 0700. Each RocksDB directory gets that mode when it is opened, which covers existing data.

**Test.** `test_rows_are_private_in_a_public_data_directory`. **Cost.** Other users can no longer list the subdirectories.
