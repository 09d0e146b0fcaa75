# fsspec ignores a trailing slash in a list of targets

Status: fixed

- **Found by:** a tester model.
- **Symptom:** `put([a, b], ["results/"] * 2)` made `results` a regular file with the content of `b`. So did `put_file`, and `copy` of lists.
- **Cause:** They stripped the slash. The [earlier fix](fsspec-ignores-trailing-slash.md) covered only a single target of `put`.
- **Fix:** `put` keeps the slashes of a list. `put_file` and `cp_file` append the source's name to such a target, unless the source is a directory.
- **Remainder:** Of two sources with one name and one target directory, [only the later one remained](fsspec-paired-lists-overwrite-sources.md).
- **Test:** `test_fsspec_directory_targets.py`, with fsspec 2022.11 only.
- **Cost:** One `stat` for each target with a trailing slash.
