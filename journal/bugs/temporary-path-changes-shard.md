# make_temporary_path hashed differently from a name like .env.sample

Status: fixed

A tester model found it. The rename of such a path to its final name moved the data.

**Cause.** The final name seems to have a random suffix, and the hash key omits only one.

**Fix.** `make_temporary_path` replaces that suffix instead of adding another.

**Test.** `test_temporary_names.py`.

**Cost.** None.
