# fsspec ignores a trailing slash in `put` and in patterns

Status: fixed

- **Found by:** a tester model, with fsspec 2022.11 and 2026.9.
- **Symptom:** Two calls of `put(file, "/results/")` made `/results` a regular file, and lost the first file. `rm("/runs/*/", recursive=True)`
  also deleted regular files. `put` ignored `maxdepth`, and with 2026.9 it selected other targets than `get`.
- **Cause:** Both stripped the path before they looked at it, and `put` had a copy of the rules of 2022.11.
- **Fix:** A target with a trailing slash is a directory, and such a pattern matches only directories and symlinks to them. `put` selects its targets by
  the rules of the installed fsspec, but refuses a list whose files would get one target.
- **Tests:** the last three of `test_fsspec_patterns.py`. CI has only 2022.11; the tester's scripts were rerun with 2026.9.
- **Remaining difference:** `maxdepth` counts from each match of a pattern, so a copy takes one level more than with the local file system of 2026.9.
- **Cost:** One `stat` for each match of a pattern with a trailing slash.
