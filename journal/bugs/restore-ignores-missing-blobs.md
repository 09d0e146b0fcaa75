# `cluster restore` succeeds while old files have no content

Status: fixed

Found by a tester model. The blob directories were copied before the data directories, and files moved in between. 366 of 400 files gave
`EIO`, and none was listed.

**Cause.** The scan of the repair checked no blob.

**Fix.** It finds the blobs that no member has, in each shard that awaits the repair, also after `cluster recover`. It copies each from an
equal blob of the file's other shard or of a former member. Otherwise it prints the paths, and a restore needs consent.

**Test.** `test_incomplete_copies.py::test_restore_lists_files_without_content_and_needs_consent` and
`::test_restore_imports_content_from_the_source_of_a_move`.

**Cost.** One `open` for each blob in each scan.
