# fsspec patterns missed a transaction's uncommitted files
Status: fixed

- **Found by:** a tester model.
- **Symptom:** After a transaction had written `new.txt`, `rm`, `mv` and `copy` of `*.txt` succeeded without that file. `glob("*")` and a
  recursive `get` returned its temporary name instead.
- **Cause:** Until the commit, the file exists only under a temporary name, and only the matches of a pattern were checked against the transaction.
- **Fix:** Patterns and recursive expansions are evaluated against the names that the commit would leave. They raise `ValueError` if a
  match does not exist yet, or if the pattern itself is the name of an uncommitted file.
- **Test:** `test_python_transactions.py::test_pattern_that_matches_an_uncommitted_file_is_refused` and the three tests after it.
- **Cost:** Such a call must follow the commit. `ls`, `find` and `walk` still show the directory as other clients see it.
