# Reads that the same call has already made

## Problem

A trace of each kind of call, with the kernel's requests and the mount's `send`s in one sequence, showed three round trips that the simulator's counts lacked.
Its tests play the kernel, and had omitted these requests. [mutation-round-trips.md](mutation-round-trips.md) was measured before the kernel checked permissions.

| Request | Kernel function | Cost |
|---|---|---|
| `GETATTR` of the new file after `CREATE` | `do_open` calls `may_open`, with an empty access mask | A round trip |
| `GETATTR` of a link's source, after the lookup of its target | `may_linkat` calls `safe_hardlink_source`, if `fs.protected_hardlinks` is set | A round trip |
| `GETATTR` before each `..` of a symbolic link | `may_lookup` | A round trip each. A `stat` also read the directory's times, from every holder of a shared ancestor |

## Design

**A permission check** gets the attributes of the same call's `CREATE`, or of the lookup of its source. Only the thread's next request does, once, and only if its registers are unchanged.
The source is used only if the early lookup has answered the target, whose rules prove that both belong to one call. If this mount has meanwhile removed a name of the file, or has reported
newer attributes, the servers are asked as before. Another mount's `chmod` in that interval is ordered after the check, as it could be before.

**An ascent.** After `READLINK`, a `stat` or `open` is certain to resolve the target. If that is N times `../` and then an ordinary name, N + 1 searches follow. They are answered from leases
if the call has itself descended through those directories. The lookup of the symbolic link has then confirmed them, and none of them was a mount point.
Each request must be for the predicted directory and have the call's registers. Any other target, such as `../..`, may end at the directory, which then needs its times.

## Gain

Medians of serial calls at depth 9 in ms, three rounds. The builds were mounts of one cluster of five servers on a tmpfs, and alternated after each few calls. The load average was 130-200.
"Before" already has the [early lookup](early-operand-lookup.md). Each change affects only its own row.

| | Loopback, before | After | Through a proxy that adds 2 ms, before | After |
|---|---|---|---|---|
| Create | 2.49, 2.11, 1.93 | 2.17, 1.82, 1.68 | 10.5, 10.1, 10.7 | 8.0, 7.6, 8.2 |
| Link | 2.64, 2.38, 2.04 | 2.37, 1.96, 1.72 | 11.2, 10.6, 11.3 | 7.8, 7.4, 7.8 |
| `stat` through six `..` | 7.05, 6.08, 5.00 | 1.83, 1.63, 1.46 | 37, 38, 41 | 9.4, 9.2, 10.1 |

Create and link each send three messages fewer. A `stat` through two `..` sends 9 instead of 31.

## What remains

After a symbolic link, the final `GETATTR` of a known file repeats its lookup, because the mount does not prove that the name ends the path. `fstat` needs its round trip.
