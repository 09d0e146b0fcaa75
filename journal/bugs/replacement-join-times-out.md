# The join of a replacement machine times out

Status: fixed

**Found by** a tester model.

**Effect.** With one of three servers dead, `cluster join` failed after 120 s.

**Cause.** The new shards had the dead server as a member, and waited for it until it was failed.

**Fix.** A new shard does not wait for a member that has not answered for 5 s. It has no data that this could lose.

**Test.** `test_membership_commands.py::test_replacement_joins_while_the_old_server_is_down`.

**Cost.** None.
