# A log message became part of a file's content

Status: fixed

- **Symptom.** After a bit error on the network, `hlfs get PATH -` wrote a warning into the content and succeeded. So did programs with the library.
- **Cause.** The initial logger of spdlog writes to standard output, and only servers replaced it.
- **Fix.** The program replaces it at its start. The library uses `get_logger()`.
- **Rejected.** Replacing the default logger when the library loads: spdlog is a shared library, so that would redirect the application's own messages.
- **Test.** `test_standard_output.py`.
