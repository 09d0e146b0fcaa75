# A preallocated file does not move while it is filled
Status: fixed

- **Found by:** a tester model, checking [another fix](small-writes-lift-rebalance-limit.md).
- **Symptom:** A file that was extended to 100 GiB and then written faster than the rebalance limit had not moved after 90 s.
- **Cause:** The first pass copied every block below the initial size, so it followed the writer through the hole.
- **Fix:** It does so for at most as many blocks as were allocated at its start.
- **Test:** `test_preallocated_move.py`.
- **Cost:** None.
