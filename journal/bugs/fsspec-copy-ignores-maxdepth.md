# fsspec's `copy` and `get` ignore `maxdepth`

Status: fixed

- **Found by:** a tester model, as a lead.
- **Symptom:** With fsspec 2022.11, `copy` and `get` with `maxdepth=1` copied the whole tree.
- **Cause:** That release has no such parameter. It passes unknown options on to `cp_file` and `get_file`, which ignore them.
- **Fix:** If the installed fsspec lacks the parameter, both raise `ValueError` before any change, as `rm` does.
- **Test:** `test_fsspec_patterns.py::test_copy_does_not_ignore_maxdepth`.
- **Cost:** Such a call needs a later fsspec.
