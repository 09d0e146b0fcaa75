# The library checks the operands of a link or rename in separate requests
Status: fixed

- **Found by:** the model that fixed [the link of a moving file](link-of-moving-file-sees-both-names.md), in the simulator.
- **Symptom:** `rename("a/", "b")` renamed a regular file that another client had created in place of the directory `a`.
  A link that cannot succeed, of a directory or to `b/`, got `EEXIST` instead of `EPERM` or `ENOENT` beside `rename(a, b)`.
- **Cause:** `PathClient` looked up the source, and relied on the answer during its next request.
- **Fix:** The rename requires the directory that it found, and repeats its lookup otherwise. The link looks up both names in turn, and returns `EEXIST`
  once the file id and `ctime` of either are unchanged across a lookup of the other. If both change 100 times in a row, it fails with `EBUSY`.
- **Attempt that failed:** A second lookup of the source alone missed a rename and its reversal.
- **Cost:** One more lookup for such a link with an existing target.
- **Tests:** `PathOperandScenario`.
