# fsspec transactions publish failed files and miss some writes
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** A commit renamed a file whose write had failed over the good one. `copy`, `touch` and mode `r+` wrote in place. A text
  file that was open at the commit was published empty. After a failed commit or discard, later writes stayed under temporary names.
  `pipe_file(mode="create")` overwrote.
- **Cause:** A second `close` reports no error, those methods bypassed `open`, and fsspec's `Transaction.complete` has no `finally`.
- **Fix:** A file remembers its first transfer error. hlfs's own `Transaction` closes the outermost layer of every file before the
  first rename, and always ends. An exclusive file is renamed without replacement.
- **Test:** `test_python.py::test_fsspec_reports_every_error_of_an_outage`, `test_fsspec_transaction_covers_every_write` and
  `test_fsspec_exclusive_write_in_transaction_never_overwrites`.
- **Cost:** Mode `r+` raises in a transaction.
- **Mistake in the first fix:** a tester model found that `mv` and `rm`, which act at once, overtook the now deferred `copy`. They
  refuse a path that the transaction uses (`test_fsspec_transaction_refuses_calls_that_would_precede_its_writes`).
