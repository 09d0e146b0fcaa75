# A server without its disk runs on the root file system

Status: fixed

**Found by** a tester model.

**Effect.** It took that capacity as its weight, and stored replicas there.

**Cause.** An unmounted directory looks like a replaced disk.

**Fix.** The map records the directory's depth within its file system. See [operator-input.md](../operator-input.md).

**Test.** `test_operator_input.py::test_member_refuses_to_run_without_its_disk_but_rejoins_with_a_replacement` and the three tests
after it.

**Cost.** A new server that has no file system of its own may need `--allow-unmounted`.
