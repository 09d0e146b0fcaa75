# `fsck --verify-content` stopped a shard with two damaged followers
Status: fixed

A tester model checked the fix of `bug-latent-row-damage.md` with one flipped bit on each follower. Both discarded their rows and logs at once, and
the shard stopped although its leader was intact.

**Cause.** A running replica was rebuilt like one that cannot be opened, as an empty one.

**Fix.** It keeps its log and its vote, and replaces its rows atomically by a snapshot. A leader with damaged rows sends none.

**Test.** `test_shard_serves_after_fsck_has_found_damage_on_both_followers`. **Cost.** The follower applies no entry during the download, and stops
acknowledging after 64 MiB of them.
