# After a recovery, Node.js took different files for hard links of one
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After `cluster recover`, new files had inode numbers of 62 bits, of which 512 consecutive ones round to one double. npm's `tar` archived
  30 of 60 hard-linked files with another file's content.
- **Cause:** A recovery [skips about 2^45 file ids](recovery-repeats-file-ids.md), and the inode number kept the index's lowest bits lowest.
- **Fix:** Numbers from 2^53 are permuted by an odd multiplier. They stay unique, and their rounded values collide only by chance.
- **Test:** `test_mount_identity.py::test_inode_numbers_stay_distinct_after_a_recovery`. The mount's history recorder inverts the permutation. Without that,
  `test_power_loss_drops_only_unacknowledged_writes[True]` failed, because the recorder and the library named the same files by different ids.
- **Cost:** The numbers still exceed 2^53. A smaller skip would let a second recovery repeat ids.
