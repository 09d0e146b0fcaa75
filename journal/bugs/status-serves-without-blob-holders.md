# The status says that every shard serves, while content is unreachable

Status: fixed

Two tester models stopped the three blob holders of a shard, one after the other. Its metadata members kept a leader, so `serving` was true while every read
timed out. It was also true while all shards awaited the repair after a restore.

**Cause.** `summarize_cluster` required only a leader.

**Fix.** It counts the available copies. `serving` is false with none, and for a shard that awaits a rebuild. The new codes are `CONTENT_UNAVAILABLE` and `LAST_BLOB_COPY`.

**Test.** `test_blob_copies.py::test_status_names_the_last_copy_and_then_the_unavailable_content`.

**Cost.** None.
