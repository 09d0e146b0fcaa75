# fsspec writes to the former cluster
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a change of `$HLFS_CONFIG`, or a `chdir` with a relative `config`, `fsspec.filesystem("hlfs")` overwrote a file of
  the first cluster.
- **Cause:** fsspec caches instances by their unresolved arguments.
- **Fix:** `config` is made absolute before that cache sees it.
- **Test:** `test_python.py::test_fsspec_instance_follows_the_current_configuration`.
- **Cost:** None.
