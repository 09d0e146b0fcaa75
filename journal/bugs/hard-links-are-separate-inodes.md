# Hard links are separate kernel inodes
Status: fixed

Found by a tester model: a mapped and synced write was lost, and a read detached a bind mount. [fuse-nodes.md](../fuse-nodes.md) has the cause, the fix and its cost.
The tester's 14 cases pass. **Test.** `test_mount_hard_links.py`.
