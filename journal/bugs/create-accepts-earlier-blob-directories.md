# `cluster create` accepts the blob directories of an earlier cluster

Status: fixed

A tester model found it. The command succeeded, and the servers then refused all of their blob directories.

**Cause.** The command accepted a directory whose identity has the id that its server was about to get. An earlier cluster of the same
machines has the same ids.

**Fix.** `cluster create` and `cluster join` accept such a directory only from a server that already has an id.

**Test.** `test_reused_blob_directories.py::test_create_refuses_the_blob_directory_of_an_earlier_cluster`.

**Cost.** None known.
