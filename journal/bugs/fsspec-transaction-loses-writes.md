# A nested fsspec transaction drops the writes of the outer one
Status: fixed

- **Found by:** a tester model.
- **Symptom:** They stayed under their temporary names, without an error. A recursive copy in a transaction published such names,
  and a file that had committed itself still blocked `rm` and `mv`.
- **Cause:** The inherited `start` resets the list of files. Copies checked only the final names of files, and `commit` left the
  file in the list.
- **Fix:** A nested `with` block is a savepoint, and any other restart beside uncommitted files raises `ValueError`. Copies check
  directories and temporary names too.
- **Test:** `test_python_copies.py::test_nested_transaction_is_committed_with_the_outer_one` and the tests after it.
- **Cost:** None.
