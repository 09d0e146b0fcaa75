# Links of a shared reference

## Problem

Every worker links the same few files. Each link or unlink of such a file needs a [confirmation](bugs/delayed-request-follows-retry.md), whose reservation held back every other request for the file.
A call waited in up to three requests, each release woke all waiters, and the kernel sends a mount's links and unlinks of one inode one at a time. On 160 machines, link and unlink
limited the whole load, and one slow client [delayed everybody](bugs/slow-client-delays-shared-reference.md). The target was 2,000 links and 2,000 unlinks per second of one file, from 120 mounts at a round trip of 2 ms.

## Design

A killed client's change must not follow a request that began after its end. Nobody can tell the order of two changes of different names, unless an answer shows the link count or `ctime` between them.
[architecture.md](../docs/internals/architecture.md#shared-references) has the rules. A mount shows those values only in the reply to a `stat`, so it marks all its other requests.

Every access still causes a confirmation. That keeps the timestamps in order, and proves that the client was running after its preconditions were checked.
The confirmation now runs beside the prepares, unless an observer is running or the participant is slow.

## What the model found

`test_link_count_model.py` checks all interleavings of three or four calls, one kill and one crash, for linearizability. A sweep of 2,500 random sets of three calls (8.9 million states) has no violation.
Nor had 150 sets of four (8.3 million), before the confirmation ran beside the prepares and before the last correction below. Each of these rules had seemed right:

| Rule | Counterexample |
|---|---|
| A request that hides the count never waits | A `stat` arrives before the reservation, and runs late. It sees an unlink that began after the client's end, and not that client's link. This one was found on paper |
| Only changes need to wait for such an older observer | A lookup after the client's end misses a name. An older link then adds that name, and returns a count without the client's change |
| The link of a moving file needs no lock if its source exists at the reservation | An older unlink removes the source, and a link after the client's end adds it again |
| It suffices to reserve the addition of that source | The killed client unlinks `b`. An older link from `b` to `a` succeeds because of a later unlink of `a`. The source is now locked during the confirmation |

The existing scenarios found one more mistake: a link of the C++ library is an observer that is older than its own reservation, so nothing could overtake it. Observers of the change's own client no longer count.

The model has no snapshot, which [shows the order too](bugs/snapshot-shows-overtaken-change.md).

## Why a stat waits

Let the client's last message before the decision take `d`. If the client ends as it sends that message, every `stat` that arrives during `d` may have begun after its end, and the server cannot know that.
Such a `stat` cannot include the change, which is undecided. If it is answered without it, the change must be aborted. So either the first `stat` in that interval waits for the rest of `d`,
or the change waits for a pause of `d` between two `stat` calls, which a busy file never has.

Not built: limiting a slow client's reservations to a share of the time. The p99 of `stat` improves only below a share of 1%, at which a link of a client with 200 ms takes 20 s. Its mount's other links of the file would queue behind that.

## Measurements

**Simulator,** 120 clients that send the requests of a mount, a round trip of 2 ms and no CPU time (`SharedReferenceTest`). The starting commit was not simulated.

| Load | Links per second, and as many unlinks | Longest change, in round trips |
|---|---|---|
| One worker per client | 6,600 | 4 |
| The same, with a `stat` for each link | 3,900 | 6 |
| Four workers, with a `stat` | 5,800 | 6 |

With one notifier for each file, the last two rows had 80,000 waits for an older observer. With one for each change, a call waits at most once on average.
Before the confirmation ran beside the prepares, the rows with a `stat` had 3,650 and 5,800.

**Real mounts,** 40 of them and 5 servers on 4 saturated processors of a busy host, with a round trip of 20 ms through a TUN device. Links per second, in runs of 5 s that alternated.
The processors limit all figures, so the target of 2,000 was not measured on real mounts.

| Workers per mount | Before | After |
|---|---|---|
| 1 | 77, 80, 76 | 146, 102, 105 |
| 1, with a `stat` | 67, 61, 68 | 104, 88, 82 |
| 4, with a `stat` | 75, 77, 79 | 102, 96, 96 |
| Lock waits in a run of the second row | 7,700 to 9,900 | 59 to 99 |

An unlink took 55 to 90 ms more than a link, because the count had risen since the last reply, so the mount refreshed the kernel's count under the inode's lock.
With a lower bound of that count it takes as long as a link. That change's own effect on the rate was within the noise: 140, 120 and 122 without it, in the round of the first figures above.

**One mount of five with a delay of 200 ms,** one run of 30 s each. The other mounts' calls over 100 ms:

| | Before, of 913 each | After, of 880 each |
|---|---|---|
| `link`, `unlink` | 68, 6 | 0, 0 |
| `stat` | 5 | 76 |

A worker now meets the reservation in its `stat` instead of its link, so a load with a `stat` for each link has as many slow calls as before.

**160 machines,** one run of the main job each, without the lower bound. Lock waits fell from 17,700 to 64 per second, but a link in the growth only from 139 / 3,604 to 103 / 3,375 ms (p50 / p99).
That load reads the references' attributes, and several clients are slow at any time. So an older observer is nearly always running: 1,960 requests per second waited for one, and the confirmation
rarely runs beside the prepares. **The target for the main job's links is not met.** A change that succeeds needs that wait only before its decision, where it would overlap the prepares. That was not built,
because a failed one must then repeat its checks.

## Options that were not built

| Option | Why not |
|---|---|
| No confirmation if only hidden requests have accessed the file | It saves a message, but no round trip. The late change would get a later timestamp than its successors, which their directories' `mtime` shows |
| A `stat` applies the changes that precede it to a copy of the inode, so that nothing waits for an older observer | Two answers could have different link counts and the same `ctime` |
| The slow client repeats its confirmation after it was overtaken beside an older observer | Slow clients starve each other, or a `stat` waits for a chain of them |
| The confirmation always runs beside the prepares | A slow participant then delays each `stat`, and through that older observer every link |

## Limits

- Two slow clients whose reservations overlap, with a `stat` between them, delay the other requests until the first has finished.
- A rename that replaces a name of the file locks the whole inode from its prepare until its confirmation.
- A move's last step waits for the slowest reservation, and changes of the file wait for that step.
