# One copy implementation for the commands and fsspec

## Problem

fsspec's copies walked by path in Python, and the commands by handle in C++. Each had its own rules for symlinks, for the same file and for
replaced sources, and together they had ten open bugs. The Python code also followed whichever fsspec was installed. With 2026.9 it failed
30 of that version's 137 conformance tests in a tester model's run.

## Design

`transfer/tree_copy` does all copies. Python pairs the operands, and selects each listed directory's entries in a callback, which implements
patterns, `maxdepth` and the refusals of transactions. Callbacks run on the calling thread, so no worker takes the GIL, and Ctrl-C cancels a copy.

Passing each match of a pattern as an operand was rejected without a trial: each would be resolved by its path, which mixes the versions of a replaced directory.

### Renamed entries

An entry that moves from an unlisted directory to a listed one is in no listing.

| Option | Verdict |
|---|---|
| Each directory range records the last rename into it | Not built. It adds a field to the main job's renames, and does nothing for a local source |
| Fail if any directory has changed at the end | Not built. Each copy of a growing tree would fail |
| List the changed directories again, and copy their new names, until the listings were all current at one instant | Chosen. `EBUSY` follows after 10 passes |

A file that stays in the sources is in the listings of each such consistent pass, so it is enough to copy one of its names in any of them.
That costs one more lookup of each directory, 32 bytes for each file, and a record for each directory. A directory that changed within the last 3 s is listed
again in any case, because a coarse timestamp can hide a change. A single directory needs no second pass. A local listing is one `getdents64` call, or has an unchanged `ctime`.

The first version compared only names, and needed two whole passes in which at most one directory changed. It [omitted files, and failed needlessly](bugs/copy-passes-omit-or-refuse.md).
Now a pass starts with a common snapshot of the directories that have changed before: read their `ctime`, list them, and read it again, until at most one differs.
That window contains no copying. For a local source it starts with a sleep of 10 ms, after which the kernel's coarse clock must have advanced.

| Option for sources that never pause | Verdict |
|---|---|
| Succeed if the changed directories have only gained names | Rejected. A file that moves between two of them and evades each listing looks the same, so its omission would be silent |
| inotify | Not built. It misses the changes of other machines |
| `EBUSY`, after a copy of everything that was found | Chosen. It [remains a limit](bugs/copy-of-very-busy-directories-fails.md) |

### Symlinks that replace files

Four attempts to resolve the symlink each [missed cases](bugs/symlink-replaces-its-target.md), and a client cannot know another machine's mounts. Now no symlink replaces a
regular file without `--force`. That is stricter than GNU `mv`. In the cluster, the rename's existing preconditions on both file ids make the check atomic, so the servers are
unchanged. A `mv` onto an existing name sends a rename without replacement first. For a local target, the check precedes the rename.

### Permissions

- hlfs stores no ACL. Refusing such files would stop imports, so the mode gets only what the ACL grants to every user of a class.
- Mode 640 with the caller's group instead of the source's would admit other users. The copy gets the source's group if the caller may choose it, and otherwise loses those bits.
  A setgid directory's group prevails.
- `get` calls `fsync` only if the target exists, because only then can a crash lose anything but a repeatable copy.

### fsspec

- pyarrow lists with `find(withdirs=True, detail=True)`, and ignores entries of type `link`. Following symlinks in every `find` would make `rm(find(...))` delete the files behind them.
  Only that form follows them by default, because only its result shows them.
- `fsspec.get_mapper` constructs `FSMap` itself. A hook in `FSMap.__new__` returns the subclass for hlfs alone.

## Measurements

Seconds, as the range of three alternating runs. Three servers on tmpfs and the client shared three CPUs of a loaded machine. The tree has 2,000 files of 4 KiB in 100 directories.

| Call | Before | After |
|---|---|---|
| fsspec `put`; `get`; `copy` of the tree | 6.5-6.8; 4.2-5.1; 8.9-9.1 | 0.42-0.46; 0.22-0.30; 0.60-0.78 |
| fsspec `cat` of its pattern | 0.50-0.53 | 0.16-0.20 |
| fsspec `put`; `get` of 128 MiB | 0.56-0.68; 0.25-0.29 | 0.55-0.66; 0.22-0.25 |
| `hlfs put -r`; `get -r` | 0.49-0.67; 0.30-0.36 | 0.51-0.52; 0.32-0.35 |
| 300 calls of `put_file` | 0.77-0.82 | 2.1-2.3 |

Single small files first became slower: the native call started two threads, and looked the target up twice. Now the thread of a copy also runs its jobs, and a file of
up to 16 KiB is created without a lookup. The client's CPU time for a `put_file` was 1.4 to 1.5 ms with the first change, and 1.0 to 1.2 ms with both. The median latency of 300 calls
is 1.1 to 1.4 ms, against 3.1 to 3.2 ms with the Python implementation, in three alternating runs.
