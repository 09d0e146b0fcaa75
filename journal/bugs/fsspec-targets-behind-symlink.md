# fsspec's `mv` of two lists destroyed a file if two targets were one name

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** `mv([a, b], ["v2/counts", "latest/counts"])` succeeded although `latest` is a symlink to `v2`, and `a` was lost.
- **Cause.** The targets were compared as text.
- **Fix.** Targets with the same last name are compared by the identity of their nearest existing directory. A copy to a symlink and to its file still
  lets the later source win, as `cp` does; both sources remain.
- **Test.** `test_python_copies.py::test_targets_that_are_one_name_through_a_symlink_are_refused`.
- **Cost.** One request for each directory of a repeated last name.
