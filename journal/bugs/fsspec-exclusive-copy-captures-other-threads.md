# fsspec's `put_file(mode="create")` lost the writes of other threads

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** Beside such calls, 142 to 198 of 600 `pipe_file` calls of other threads returned, and their files never appeared.
- **Cause.** The copy committed its exclusive rename in a transaction of the shared file system object. Other threads joined that transaction, also
  after its end.
- **Fix.** Outside a user's transaction, the copy commits a private list.
- **Test.** `test_python_interruptions.py::test_exclusive_copy_starts_no_transaction_for_other_threads`.
