# A move that fitted on the destination's leader was refused
Status: fixed

A tester model moved a file of 20 MiB to a shard whose leader had 95 MiB available. `REBALANCE_BLOCKED` stayed until space was freed.

**Cause.** The new check of the leader's space subtracted the headroom for clients' writes. A server inside its headroom is not full, so it kept leading.

**Fix.** The leader needs only the bytes that move. A majority still needs the headroom too.

**Test.** `test_move_headroom.py`.

**Cost.** A move can use up the leader's headroom.
