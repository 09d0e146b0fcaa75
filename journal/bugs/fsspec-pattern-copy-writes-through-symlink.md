# A recursive fsspec copy of a pattern overwrites files outside its target
Status: fixed

- **Found by:** a tester model that checked the copying of symlinks, which caused it.
- **Symptom:** After one copy had created a symlink to a directory, a copy of `SOURCE/*` wrote through it. In the same check, `cat`
  with `on_error="omit"` failed for a missing name with brackets.
- **Cause:** Only the descendants of a match were checked against a symlink in the target. A name with brackets and no match was an
  error of the expansion.
- **Fix:** The matches are checked too, and such a name is a missing file.
- **Test:** `test_fsspec_patterns.py`.
- **Cost:** One more lookup for each match; not measured.
