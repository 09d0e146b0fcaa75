# `..` names the former parent of a moved directory
Status: fixed

Found by a tester model: after another mount had moved a held directory, `unlinkat(descriptor, "../file")` removed a file of the former parent.
Scans of `/proc` had narrowed this to references that they cannot see, to `open("..", O_PATH)` on a late mount, and to preempted callers.

**Cause.** `follow_dotdot` sends no request, so the mount had to infer from a later request that `..` had been followed.

**Fix.** With [`default_permissions`](mount-skips-permission-checks.md), a `GETATTR` of the directory precedes each `..`. Unless the call is known to
have none, the mount gets confirmed attributes, and waits until the kernel's entry has that parent. After a second it fails with `ESTALE`.
`RequestGuard` is deleted. [`getcwd`](getcwd-on-a-late-mount.md) has no such request.

**Tests.** `NameRaceTest.OutdatedParentRefusesOnlyACallThatMayFollowIt`, `test_late_mount_refuses_only_paths_through_the_outdated_parent`.

**Cost.** A round trip for each `..`. On a late mount, a call through io_uring in a moved directory is refused even without `..`.
