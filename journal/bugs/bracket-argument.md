# An argument in brackets names another file
Status: fixed

- **Found by:** a tester model, in 0.1.0.
- **Symptom:** `hlfs rm -r '[old]'` removed `old`. `++` was ignored, and `--` after a path was a usage error.
- **Cause:** CLI11 reads `[a,b]` as a list, and the other two as the end of a subcommand.
- **Fix:** Such arguments get a NUL prefix before parsing, which a transform of every option removes.
- **Test:** `test_file_commands.py::test_bracketed_argument_names_no_other_file` and `test_parser_syntax_is_data_in_paths`.
- **Cost:** None.
