# The event loop and the TLS transport

**Problem.** A metadata operation is several small messages between mostly idle threads, so system calls and wakeups
dominate its cost. The floor is one `epoll_wait`, one `recv` and one `send` per message.

All figures are from `build/release/bin/rpc_benchmark`: closed-loop 128-byte echo calls over loopback TLS, three
alternating runs of 1 s, on a 32-core AMD EPYC virtual machine with unrelated builds running. Repeated runs differ by
up to 2x, so the counts from `strace` are the stronger evidence.

## Boost.Asio or epoll

Both were built behind the same interface. The Asio version is the commit "Add the production event loop and the TLS
network".

| | Asio (`async_wait`, `poll_one`) | epoll (chosen) |
|---|---|---|
| System calls per message | 5.5 | 3.0 |
| Round trip p50, one core | 30.3-30.7 us | 21.7-27.0 us |
| Round trip p50, two cores | 106-124 us | 97-116 us |
| Calls/s, 64 in progress | 250,000-268,000 | 237,000-304,000 |
| Calls/s, 1,024 in progress | 271,000-360,000 | 415,000-946,000 |

Asio re-arms the descriptor with `epoll_ctl` after each event, and finding the end of a batch takes further `epoll_wait`
calls. Timers, coroutines and TLS did not use Asio in either version, so both versions take about 80 lines. The epoll
version needs `epoll_pwait2` (Linux 5.11) for timeouts below a millisecond. The two-core round trip is mostly the wakeup
of an idle virtual CPU. Busy polling came later: [log-latency.md](log-latency.md).

## Batching

- OpenSSL reads and writes memory through a custom BIO. Messages that are queued during one loop iteration are
  encrypted together and leave in one `send`. CPU per call falls from 87-100 us with one call in progress to 3.0-3.8 us
  with 64.
- The flush is a hook after the timers, not a zero-delay timer. Protocol code sends from zero-delay timers, and a
  timer that another timer starts runs only after one more `epoll_wait`.
- `post` writes the eventfd only if the loop is waiting.
- Call timeouts are a heap in the endpoint, under one loop timer. The heap's slot id is the call id, so a reply needs
  no hash lookup.
- Seeding the frame checksum with the body size, instead of checksumming the header, saves one of two CRC calls per
  frame: 2.5-2.9 us of CPU per call before and 2.1-2.7 us after, with 1,024 in progress. That is within the noise.

## Bulk data

One connection carries 0.71-0.91 GB/s in 4 MiB payloads. AES-128-GCM alone runs at 3.05 GB/s per core
(`openssl speed`, 16 KiB). The profile is 43% cipher, 34% kernel, 6% `memmove` and 5% CRC, so removing every copy and
the checksum would gain less than a fifth. `FrameParser::parse` showed 5% in a `std::ranges::copy`; replacing that with
a plain memory copy made no measurable difference. More bandwidth comes from more connections, which are spread over
the I/O threads.

## Idle cost

Receive buffers belong to the thread, and OpenSSL releases its record buffers. An idle connection takes 18 KB per end,
and a process with 800 idle ends uses 0.05% of a core.

## RPC failure handling

- **Reconnect backoff.** Failing calls at once during the backoff would let a retry loop spin without suspending, and
  would refuse calls to a server that has just returned. Calls wait for the next attempt instead (2-50 ms).
- **Silent connections.** Closing a connection when a call times out would interrupt every other call behind one slow
  handler. The timeout sends a ping, and the connection closes only if nothing arrives for 2 s more.
- **`kUnreachable` means never sent.** Requests wait in the channel, not in the connection, until the handshake ends.
  A call that expires or is canceled before then is dropped from that queue.
