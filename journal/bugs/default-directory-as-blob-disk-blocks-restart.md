# A server with a blob disk at its default data directory cannot restart

Status: fixed

**Found by** a tester model.

**Symptom.** `server.conf` has `data_directory = /srv/nvme/hlfs` and `blob_directory = /var/lib/hlfs/disk0`. The second start of `hlfs-server@disk0` fails,
because that directory "contains a server's data". So does the first start after the documented move of the log and rows to a fast drive.

**Cause.** `select_data_directory` takes any `identity` in the default directory for that of a data directory. A blob directory has that file too.

**Fix.** The check skips a default directory that is one of the blob directories, from the file or the command line. A blob directory that contains a log is still refused.

**Test.** `test_data_directory_paths.py::test_server_restarts_with_the_default_data_directory_as_a_blob_directory`.
