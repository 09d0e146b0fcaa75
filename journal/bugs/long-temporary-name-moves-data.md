# The rename of a temporary file to a name above 247 bytes moves its data

Status: open

- **Found by** a model that compared the documented limits with the promise of `make_temporary_path`.
- **Symptom.** In a wide directory, the file is born on another server than its final name's, and moves after the rename. Nothing is lost.
- **Cause.** `.NAME.XXXXXX` must fit in 255 bytes, so NAME is truncated and gets another hash.
- **Why it is open.** No random name has the hash key of such a name. A hash of only the first 247 bytes would change the placement
  of existing entries. A search for a suffix in the same bucket needs the directory's id, which the function does not have.
- **Test.** `test_client_limits.py::test_temporary_file_of_a_long_name_is_born_on_the_final_server`, an expected failure.
