# fsspec's recursive `get` mixes two versions of a replaced directory

Status: fixed

- **Found by:** a tester model.
- **Symptom:** The source, a symlink to a directory, was replaced by a rename during `get(recursive=True)`. The call succeeded, and the target had
  3 or 4 old files and 496 or 497 new ones, in 3 of 3 runs.
- **Cause:** `get`, `put` and `copy` listed the source once, and then resolved each child's path from the root.
  The [fix of `hlfs get -r`](copy-mixes-directory-versions.md)
  did not cover fsspec. `copy` also succeeded with a part of a source that was renamed meanwhile.
- **Fix:** The symlinks in the source's path are resolved once, so the call finishes the old version. Before and after each entry, the inode
  number of its directory is compared with the listed one. The call raises `EBUSY` if a directory was replaced, or if the source is gone.
- **Remainder:** The comparison [misses some replacements](fsspec-misses-replaced-directory.md), and can
  [fail `put` without one](fsspec-put-fails-after-inode-eviction.md). Each element of a list is a source of its own, like an argument of `cp`.
- **Rejected:** `put` cannot keep a descriptor for each directory, because fsspec lists the whole tree first. Local inode numbers alone would repeat
  [a bug of `hlfs put`](put-fails-after-overlayfs-copy-up.md), so a local directory with its listed change time, or a mount point, also passes.
- **Tests:** The `test_fsspec_*` tests of `test_copy_limits.py`.
- **Cost:** Two `stat` calls for each entry. `get` of 1,000 small files took about 6 s instead of 4 s (two runs, four servers on one loaded machine).

A tester model found three mistakes in that fix.

- **Regression:** The results of `expand_path(recursive=True)` kept their listed directory. A later `get_file` or `cp_file` read the former target of a
  symlink, or raised `EBUSY` forever. `get` and `copy` now expand their source themselves, and `expand_path` returns paths without that state
  (`test_result_of_expand_path_names_the_current_file`).
- **Patterns:** Each match was a source of its own, so `current/*` still mixed versions. The directory at the start of a pattern is now resolved once, and
  each match is compared like an entry of a tree, also without `recursive`. That adds two `stat` calls for each match; not measured.
- **Equal change times:** After one `chmod -R` of both versions, `put` accepted the directories below a replaced parent, in 19 of 20 runs. The
  ancestors of a local source are now compared too, because a rename changes only the time of the renamed directory. A change time within 20 ms of the listing no
  longer identifies a directory (`test_fsspec_put_distinguishes_directories_with_one_change_time`).
