# A crash during the upgrade leaves a creation id without its map

Status: fixed

**Found by** a tester model, before any release had the creation id.

**Effect.** All shards stayed blocked, and the status called an intact disk foreign.

**Cause.** A server wrote the id to `identity` before it stored the map. Its peers had no id, refused its messages, and could not
get that map.

**Fix.** The map is stored first.

**Test.** `test_cluster_identity.py::test_upgrade_stores_the_creation_id_only_after_its_map`.

**Cost.** None.
