# A mount in a PID namespace dropped a setgid bit after another mount's `chmod`
Status: fixed

- **Found by:** a tester model.
- **Symptom:** On an older descriptor of a caller outside that namespace, `fchmod(2750)` stored 750, and `fchown` to a supplementary group got `EPERM`.
- **Cause:** The mount repeated the kernel's checks because the mode had changed, but cannot read the groups of thread id 0.
- **Fix:** These checks do not depend on the mode, so the kernel's verdict stays unless the owner or group has changed. [Other calls](unknown-groups-deny-access.md) still lack the groups.
- **Test:** `test_mount_unknown_groups.py::test_descriptor_calls_use_the_groups_after_a_remote_chmod`.
- **Cost:** None.
