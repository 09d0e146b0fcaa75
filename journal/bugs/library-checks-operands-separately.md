# The library checks the operands of a link or rename in separate requests
Status: fixed

- **Found by:** the model that fixed [the link of a moving file](link-of-moving-file-sees-both-names.md), in the simulator.
- **Symptom:** `rename("a/", "b")` renamed a regular file that another client had created in place of the directory `a`.
  A link that cannot succeed, of a directory or to `b/`, got `EEXIST` instead of `EPERM` or `ENOENT` beside `rename(a, b)`.
- **Cause:** `PathClient` looked up the source, and relied on the answer during its next request.
- **Fix:** The rename requires the directory that it found, and repeats its lookup otherwise. The link looks up the source again before it returns `EEXIST`.
- **Remaining:** Such a link still fails with `EEXIST` if the file is also renamed back before that lookup.
- **Cost:** One more lookup for such a link with an existing target.
- **Tests:** `PathOperandScenario`.
