# Outside the mount's PID namespace, `open` of a name that always exists gets ESTALE

Status: open

- **Found by:** a tester model.
- **Symptom:** Another mount keeps replacing a name with hard links of two files. On a mount in a PID namespace, one outside process links that name
  and unlinks the link, and another opens it. 14 of 4,494 opens failed with ESTALE. With three linking processes, so did 3 of 385 links.
- **Cause** (from reading): All these callers have thread id 0. `NameLookup::is_renamed_source` takes another caller's lookup of a second name for the
  source of a rename, and returns a [private node](../fuse-nodes.md). `OPEN` refuses that node, and the kernel's only repetition can get one again.
- **Fix:** The supposed source was the name that a local `unlink` had looked up. A rename holds its directories' locks from the lookup of its source on, so an `UNLINK`, `RMDIR`
  or `RENAME` proves that no earlier lookup in its directory belongs to one, and the mount forgets those.
- **Limit:** `ESTALE` still reaches an `open`, without an effect, if during both of its attempts another mount renames onto the name a file that such a caller has just looked up.
- **Remainder, without a proof:** A link still got `ESTALE` once, in `test_mount_link_limits.py`, whose case outside the PID namespace is an expected failure.
- **Test:** `test_mount_unknown_callers.py::test_open_of_a_relinked_name_gets_no_estale_outside_the_pid_namespace`.
