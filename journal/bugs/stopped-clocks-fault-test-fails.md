# The fault test with stopped clocks failed once in CI
Status: fixed

Found by CI in `test_stopped_clocks_of_mounts_and_servers_change_no_result`. That run's output was not kept, so its cause is not proved.

The journal records one failure of this test: [an `ESTALE`](../mutation-round-trips.md#predicted-operands), attributed to a wrong prediction and the drop of an orphan's entry, which
needed the same repetition. Predictions are deleted, and the drop [refuses nothing](contended-directory-rename-estale.md).
The test then passed 13 of 13 runs, at load averages of 80 to 170.
