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

`test_link_count_model.py` checks all interleavings of three or four calls, one kill and one crash, for linearizability. A sweep of 2,500 random sets of three calls (7.8 million states) and 150 of four
(8.3 million) has no violation. Each of these rules had seemed right:

| Rule | Counterexample |
|---|---|
| A request that hides the count never waits | A `stat` arrives before the reservation, and runs late. It sees an unlink that began after the client's end, and not that client's link. This one was found on paper |
| Only changes need to wait for such an older observer | A lookup after the client's end misses a name. An older link then adds that name, and returns a count without the client's change |
| The link of a moving file needs no lock if its source exists at the reservation | An older unlink removes the source, and a link after the client's end adds it again |
| It suffices to reserve the addition of that source | The killed client unlinks `b`. An older link from `b` to `a` succeeds because of a later unlink of `a`. The source is now locked during the confirmation |

The existing scenarios found one more mistake: a link of the C++ library is an observer that is older than its own reservation, so nothing could overtake it. Observers of the change's own client no longer count.

## Why a stat waits

Let the client's last message before the decision take `d`. If the client ends as it sends that message, every `stat` that arrives during `d` may have begun after its end, and the server cannot know that.
Such a `stat` cannot include the change, which is undecided. If it is answered without it, the change must be aborted. So either the first `stat` in that interval waits for the rest of `d`,
or the change waits for a pause of `d` between two `stat` calls, which a busy file never has.

Not built: limiting a slow client's reservations to a share of the time. The p99 of `stat` improves only below a share of 1%, at which a link of a client with 200 ms takes 20 s. Its mount's other links of the file would queue behind that.

## Measurements

With 120 simulated clients that send the requests of a mount, a round trip of 2 ms and one worker each, one file takes 6,600 links and as many unlinks per second, and 3,900 beside a `stat` for each link.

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
