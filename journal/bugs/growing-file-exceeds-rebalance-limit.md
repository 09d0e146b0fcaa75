# The move of a fast-growing file exceeds the rebalance limit

Status: open

A tester model noted that the [fix for growing files](growing-file-never-moves.md) breaks the bound of `rebalance limit`.

**Cause.** A move that does not converge copies the data that was written since its start without waiting for the limit. Later moves
wait for the excess.

**Fix.** None attempted. To keep the limit and finish, the move would have to slow the file's writers to a fraction of the limit, so
that their writes could time out. To keep the limit and the writers' rate, it would have to wait until the file stops growing, which is the earlier bug.

**Test.** `test_growing_file_move.py`, an expected failure.
