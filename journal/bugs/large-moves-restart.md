# Moves of large files kept restarting

Status: fixed

A tester model found it. A drain of 16 files of 32 MiB at 50 Mbit/s had moved none after 269 s.

**Cause.** Each request of a move waited behind all other moves, and the destination deletes staged rows after 30 s without a
request.

**Fix.** A move renews its staged rows while it copies. It no longer exceeds the bandwidth limit to keep them.

**Test.** `LargeMoveTest.StagedRowsSurviveTheWaitBehindOtherMoves`.

**Cost.** One small request per 5 s and waiting move. Under a low limit, large files move more slowly than before.
