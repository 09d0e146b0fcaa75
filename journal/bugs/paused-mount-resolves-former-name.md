# After a pause with stopped clocks, a mount unlinks in a renamed directory
Status: fixed

Found by a tester model. [stopped-client-clocks.md](../stopped-client-clocks.md) has the cause, the fix and its cost.
The tester's script unlinked no wrong file in 3 trials. **Test.** `test_mount_stopped_clocks.py`.
