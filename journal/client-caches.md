# The client's caches

Each of these four caches needed its own argument for why it cannot give a wrong answer. A fifth, for the attributes and
listings of mounts, came later: [read-leases.md](read-leases.md).

## Entries only route

Link, unlink and rename go to the file's home with the expected file id. Taking that id from a cache saves the lookup.
The home's `kStaleEntry` is not the only answer that can rest on an outdated id: `kIsDirectory` or `kExists` may too.
So every permanent error after a cached id causes a lookup and a second attempt. Failures cost two more round trips;
successes cost nothing.

## Leases

- Concurrent misses share a request only through the lease that it brings. Any other shared answer may predate the
  second call, which is not linearizable. A waiter that gets no lease has lost a round trip, so only the intermediate
  components of a path wait.
- A recall can overtake the reply that grants the lease. The client keeps recall times and refuses leases from earlier
  requests. Evicting one of these times would be unsafe, so the table is cleared as a whole and replaced by one bound.
- A lease is never evicted. The mount may have given its expiry to the kernel, and the recall hook needs its name.
  At the limit the client stops asking for leases.
- The first path walk copied each component's attributes out of the lease. Reading only the id reduced the user time of
  150,000 lookups at depth 9 from 3.41, 3.17, 3.06 s to 3.25, 2.77, 2.58 s (alternating runs, load average 80 on 32
  cores). The rest of the profile is flat; allocation is the largest part.

## Buffered writes

`stat` must reflect buffered data. One option is to overlay the buffered size on the server's attributes. The
modification time would then change at the flush, after the application has recorded it, and workflow engines depend on
it never changing. So `stat` flushes the file first, as NFS does. A lookup can still overtake a write whose handle
closes meanwhile; a small table of written data versions detects that and asks again.

Reads flush first too, instead of merging buffered ranges into the reply. That costs a round trip for a write followed
by a read, and leaves one path for content.

A write carries `requires_lock` from the moment it is buffered, not sent: an unlock of a lost lock must not release
data that was written under it. The client tracks its locked ranges itself. The `holds_lock` of replies cannot serve,
because replies for different owners may be processed out of order, and serializing lock requests would make an unlock
wait behind a local waiter for the same lock.

## Content

Keys are (file id, data version, offset), so nothing is ever invalidated. Segments have variable length, from 32 KiB
for a random read to a block for readahead; with whole blocks, a database page would cost 4 MiB after every write. If a
segment arrives with another version, the whole read is repeated uncached, so a read of up to one block never mixes
versions.

Consumed segments of a file that is larger than the cache are evicted first; under plain LRU, one scan evicts every
reference file. The test for that found a bug: with a small cache the reader's own request used up the fetch limit, and
a scan of six blocks took 192 requests.
