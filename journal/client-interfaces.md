# The command line, Python and tree copies

## Design

`put` and `get` are one algorithm over two `FileTree` implementations, on a pool of blocking threads. Coroutines would
allow more requests in flight, but a slow local disk would then stall the loop that renews leases. `rm -r` touches no
local disk and uses up to 1,024 coroutines. A directory's task does an unlink itself when no slot is free; waiting for
a slot would deadlock once directories hold all of them.

Path semantics are tested by running the same random operations on hlfs and on Linux. That found one difference:
`O_CREAT` must follow final symlinks one at a time, because a target with a trailing slash gives `EISDIR` before
`ELOOP`.

## Timings

`benchmarks/time_interfaces.py`, 12 local servers, three runs. Other work kept all 32 cores busy (load average 60), so these
are lower bounds and show only gaps between interfaces.

| Operation | Runs |
|---|---|
| `rm -r`, 200 directories of 200 files, names/s | 19,280; 14,117; 23,039 (five earlier runs under similar load: 18,694 to 39,050) |
| `rmtree`, one directory of 20,000, names/s | 12,586; 14,195; 15,316 |
| `put -r`, 4 KiB, files/s | 2,482; 3,986; 4,683 |
| `get -r`, 4 KiB, files/s | 2,879; 4,203; 3,970 |
| `put`, 512 MiB, MiB/s | 164; 189; 180 |
| `get`, 512 MiB, MiB/s | 184; 208; 189 |
| Python `file.write`, MiB/s | 195; 168; 125 |
| Python `file.read`, MiB/s | 454; 492; 476 |
| Python `listdir`, names/s | 165,336; 339,804; 339,060 |

`get` is slower than `file.read` because of the local file: 1 GiB took 5.3 s of system time, against 0.7 s into
`/dev/null`.

Each change was timed against its predecessor alternately, under the same kind of load.

| Change | Before | After |
|---|---|---|
| fsspec `pipe` of 1,000 files on 32 threads instead of one, files/s | 108; 126; 333 | 2,935; 1,908; 3,394 |
| fsspec `cat`, the same | 3,266; 2,462; 3,472 | 3,868; 4,490; 5,230 |
| `read_bytes` of 1 GiB copies once, instead of also concatenating on the loop thread, s | 5.94; 3.97; 5.40 | 3.65; 3.13; 3.70 |
| `put -r` of 20,000 files sets the times in the create, instead of in a second log write, s | 9.9; 7.3; 11.2 | 8.3; 3.6; 1.9 |

`read_bytes` still peaks at twice the file's size, because it holds every block until it builds the result.
