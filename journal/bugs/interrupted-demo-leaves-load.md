# An interrupted demo leaves its load generator running
Status: fixed

- **Found by:** repeated runs of `test_interrupted_demo_cleans_up`.
- **Symptom:** `hlfs bench` outlived the demo.
- **Cause:** `KeyboardInterrupt` was raised inside `subprocess.Popen`, after the process had started.
- **Fix:** `start_load` uses `start_process`, which defers the signal.
- **Test:** `test_bench.py::test_interrupt_during_the_start_of_a_load_ends_its_process`.
- **Cost:** None.
