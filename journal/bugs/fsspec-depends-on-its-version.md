# fsspec's results depend on its version

Status: fixed

- **Found by:** a tester model.
- **Symptom:** With 2026.9, `maxdepth` copied a level too many, a repeated source failed an assertion, and `walk` ignored `on_error`. With 2022.11, `[!1]` matched `1`. With both, `pandas.read_parquet` skipped a symlinked partition.
- **Cause:** Patterns and targets came partly from the installed version, and only 2022.11 was tested.
- **Fix:** [The package has the rules of 2026.9](../one-copy-implementation.md).
- **Tests:** `test_fsspec_interface.py` and `test_current_fsspec.py`.
