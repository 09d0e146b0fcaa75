# A relative operand fell back to the root when its mount was gone

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** A shell stayed in `MOUNT/home/a` while the mount was restarted, killed or detached, or could not search that directory. `hlfs rm -r
  runs` then deleted `/runs`.
- **Cause.** The test for a mount returned false after any error of `statx`, and for a mount id that the mount table lacks.
- **Fix.** `LocalMounts` answers yes, no or an error, and only no starts at the root. An unknown mount id counts as local only if `statfs` shows
  another type than FUSE, which keeps chroots working. A dangling local symlink, and any local symlink in a relative operand, may lead to an absent
  mount and is refused. So is `hlfs:.` on a mount. Refusing every relative operand outside a mount would be simpler, but breaks the documented
  `runs/1`. An absolute path below an empty mount point cannot be told from a path of the file system.
- **Test.** `test_path_operands.py`: `test_working_directory_on_an_ended_mount_is_not_the_root` and the three tests after it.
- **Cost.** A path such as `/home/alice/x` needs `hlfs:` if the caller cannot search the local `/home/alice`.
