# A rename that has waited for the kernel's mutex fails with the wrong error

Status: fixed

**Found by** a tester model, in 2 of 1,680 random races that it compared with tmpfs. No release has the bug.

**Effect.** While a rename waited for the mutex, its source was removed and its directory then lost the write permission. The call failed with `EACCES` instead of `ENOENT`.
After a `chown` of a source in a sticky directory, it gave `EACCES` instead of `EPERM`. If another mount renamed the target over such a source, `RENAME_NOREPLACE` gave `EPERM`.
So did a rename whose source another mount had meanwhile moved to the target in a sticky directory. No call had an effect.

**Cause.** The source was [looked up before the wait](../rename-mutex.md), and the permissions after it.

**Fix.** Both names are looked up again if a directory whose permission the kernel checks has lost its lease, or has another mode or owner. So they are if a parent is sticky, or if the target existed and the source is a directory.

**Test.** `RenameMutexTest.SourceIsLookedUpAgainIfAParentHasOtherPermissions`, `SourceInAStickyDirectoryIsLookedUpAgainWithAnExistingTarget`,
`SourceIsLookedUpAgainIfTheTargetsDirectoryIsSticky`.

**Cost.** One more round trip under the mutex in those cases.
