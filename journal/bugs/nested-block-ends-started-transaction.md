# A `with fs.transaction` block ends the transaction of `start_transaction`
Status: fixed

- **Found by:** a model that read the code.
- **Symptom:** The block committed its files at its own end, and later writes were no longer part of any transaction. If the outer
  transaction already had a file, the block raised `ValueError`.
- **Cause:** Only an enclosing `with` block counted as an outer transaction.
- **Fix:** A block ends only a transaction that it began, or whose `start_transaction()` call is its context manager. `start_transaction`
  inside a block is refused even without files. A file system keeps one transaction object, so a block also commits what follows an `end_transaction` inside it.
- **Cost:** None.
- **Test:** `test_python_transactions.py`.
