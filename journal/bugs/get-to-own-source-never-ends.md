# `get` to a stream that is one of its sources filled the cluster

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** `hlfs get /a /all - > MOUNT/all` grew without end.
- **Cause.** A stream was not compared with the source.
- **Fix.** The command refuses an output descriptor that is the source on a mount. fsspec's copy to a file object has no such check, like
  `shutil.copyfileobj`.
- **Test.** `test_path_operands.py::test_get_refuses_its_source_as_standard_output`.
