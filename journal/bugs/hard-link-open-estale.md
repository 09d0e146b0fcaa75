# `open` of a hard-linked file fails with ESTALE
Status: fixed

Found by tester models, during a rename onto the name, and beside a thread whose id was equal modulo 16,384.

**Cause.** `OPEN` used `ESTALE` to reach a shared node, and could do so twice. [One inode per file](../fuse-nodes.md) removed that; the testers' four scripts made 32,469 opens without an error.
The same mistake remained in `ThreadHistory`: a collision could still hide the source of a rename. It is now keyed by the whole thread id.

**Tests.** `test_replaced_name_is_always_readable_and_linkable`, `ThreadWithASimilarIdDoesNotHideTheSourceOfARename`. No cost.
