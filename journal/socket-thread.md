# The socket thread

At the library's peak the 12 protocol threads were saturated while 9 of 32 processors were idle. `send` took 17% of such a
thread, a third of that to wake the receiver, `recv` 5% and TLS 7%. A permanent network thread had been rejected
([log-latency.md](log-latency.md)): it polls, and adds two handoffs to every message at any load.

So a server passes this work to a second thread only while its event loop is saturated. The **saturation** is the share of
the last 20 ms that went to iterations of at least 500 us. From 50%, the frames of one iteration become a **write job**
(encrypt, `send`). From 90%, a ready socket also becomes a **read job** (`recv`, decrypt, parse frames), while the loop keeps
`epoll`. Below that the thread sleeps or does not exist, and a machine with fewer than 8 processors never uses it.

RESULTS

## Why it is correct

The protocol sees the same `Connection`: each direction delivers a prefix of what was sent, in order and once.

- **One owner.** The TLS session, the parser, the socket and the frames being written are a stream's transfer state. Only the
  loop counts jobs, and it touches that state only at a count of zero; with a job outstanding, further work becomes a job
  too, whatever the saturation. A read job never uses the outgoing frames, so the loop may refill those while no write job
  runs. Both handoffs pass through the mutex of `EventLoop::post`.
- **Order.** One thread runs the jobs in the order of their submission, and the loop runs their completions in that order. A
  read on the loop needs a count of zero, so every earlier message has been delivered. New frames wait in a second queue,
  which replaces the first only when that is empty; a partial `send` leaves its ciphertext in the session.
- **No lost wakeup.** `epoll` is level-triggered. Reading pauses at two outstanding jobs, and each completion resumes it. The
  completion of a write job waits for a writable socket if bytes remain, and otherwise schedules the queued frames.
- **Closing.** `close()` stops the watch and the delivery at once. If jobs are outstanding, a last job sends what is queued
  and closes the socket, so a descriptor is never reused under a job. Completions own the stream, so the loop destroys it. A
  failed read is remembered in the transfer state, so a second job cannot parse past a corrupt frame.
- **Bounds.** A connection has at most two reads of 256 KiB undelivered. Queued bytes include those of a write job.
- **Leases** are checked before a reply is queued, and a message could always be delayed after that.

`SocketThreadTest` covers a close from either side during a job, a full socket, and a saturation that crosses the threshold
in both directions. It passes under ThreadSanitizer.
