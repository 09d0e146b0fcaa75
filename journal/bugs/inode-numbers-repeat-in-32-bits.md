# `cpio` restores hard links with another file's content
Status: fixed

Found by a tester model: about 460 of 800 names were wrong. Node.js's `tar` had the same fault from shard 32 on.

**Cause.** `st_ino` was `shard << 48 | index`. All shards count through the same indexes, and a double loses the low bits.

**Fix.** `to_inode_number` is a bijection that moves the shard to bit 32, and adds a multiple of the golden ratio for it to the low bits. Those still
collide with a probability of about 2^-32 for each pair, as for any 64-bit inode number.

**Test.** `test_inode_numbers_stay_distinct_in_32_bits_and_in_a_double`.

**Cost.** Inode numbers change once, so an incremental backup that compares them reads everything again. They differ from the library's file ids.
