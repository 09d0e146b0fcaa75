# Other processes keep the tests' mounts alive
Status: fixed

Found by a tester model. Any `unshare --mount` on the machine copied the tests' mounts and kept them after an unmount, so
`test_power_loss_drops_only_unacknowledged_writes` and `test_caller_outside_the_pid_namespace_of_the_mount` failed. `conftest.py` gives
each test file a private mount namespace.

Test: `test_isolation.py`. Cost: none for the product.
