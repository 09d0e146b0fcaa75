# A signal handler's exception made a Python file write at other offsets

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** A handler raised during the `seek` of a buffered file. Its pending bytes were then written 128 KiB too low.
- **Cause.** `File.seek` was Python code, so the handler could raise after the position had moved. `io.BufferedRandom` then repeated its relative
  seek.
- **Fix.** Every method of `hlfs.File` that moves the position is native, as `write` already was.
- **Test.** `test_python_interruptions.py::test_exception_in_any_python_frame_keeps_the_offsets`.
