# An inode that a kernel holds is reclaimed after 10 s
Status: fixed

Found by a tester model, as `ESTALE` on a bind mount, an open directory and an unlinked FIFO. [held-inodes.md](../held-inodes.md) has the cause, the fix and its cost.
The tester's cases pass. **Test.** `test_only_held_inodes_outlive_their_names`.
