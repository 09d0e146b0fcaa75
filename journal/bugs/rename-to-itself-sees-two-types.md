# The rename of a name to itself gives EISDIR or ENOTDIR

Status: fixed

- **Found by:** a tester model's check of recorded calls, in 82 of 18,635 such calls.
- **Symptom:** `rename("c", "c")` failed with EISDIR or ENOTDIR while another mount recreated `c` alternately as a file and a directory.
- **Cause:** The kernel looks the name up once for each operand and compares the types. The [check of the target](rename-sees-both-names.md) took the second
  lookup for a repetition of the source's.
- **Fix:** If a name changes its type between two lookups of one rename, it was missing in between, and the later lookup reports that.
- **Tests:** `test_mount_rename_errors.py::test_rename_of_a_name_to_itself_*`.
- **Cost:** No further request. Not measured.
- **Failed attempt:** The first version forgot the source when the target's revalidation got ENOENT.
