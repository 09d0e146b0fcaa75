# `hlfs mount` with closed standard streams does not return
Status: fixed

Found by a tester model.

**Cause.** The readiness pipe and the event loop got descriptors 0 to 2, which the background process replaced with `/dev/null`.

**Fix.** `main` first opens `/dev/null` for each closed stream, for all commands. Reading the input and writing the output still fail.

**Test.** `test_mount_with_closed_standard_streams`. No cost.
