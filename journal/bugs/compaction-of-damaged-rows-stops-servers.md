# A compaction of damaged rows stopped its server, and a restart forgot known damage
Status: fixed

A reviewing model found both in the code. With one flipped bit on each follower, ordinary writes ended both processes within a second, and with them
every shard of a cluster of three.

**Cause.** Any failed compaction but one without space ended the process. The damage that a scrub had found was only in memory.

**Fix.** The database records damage from a verification or a compaction in the file `DAMAGED`, and starts no further compaction. The replica
replaces its rows as after a scrub. A start with that file verifies the rows at once, and a pass that finds all of them intact removes it.

**Test.** `test_known_row_damage.py`.

**Cost.** A replica that cannot replace its rows, such as a single server's, gains table files until the damaged one is restored. A client's read of
the damaged block still ends the process. Not measured.
