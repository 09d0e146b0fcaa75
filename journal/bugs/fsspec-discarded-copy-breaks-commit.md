# A discarded copy made an fsspec transaction commit only some files

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** A nested block copied a file and raised. The outer commit then published the earlier files, raised `FileNotFoundError`, and discarded
  the later ones.
- **Cause.** A discarded copy stayed in the transaction's list.
- **Fix.** The nested block removes what it discards.
- **Test.** `test_python_interruptions.py::test_copy_in_a_failed_nested_block_leaves_the_transaction`.
