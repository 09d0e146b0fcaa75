# A killed job's unlink or rename followed its retry if the mount was stopped

Status: fixed

- **Found by** a tester model.
- **Symptom.** A worker was cut off during a job's `unlink` or `rename`. The job was killed, and the mount got SIGTERM. The retry's output then vanished or was
  replaced, in 12 of 18 rounds.
- **Cause.** The stopping mount answered the job at once, and lived on to flush other writes. The home asked it whether it was running before it executed the
  retransmitted change, and it said yes.
- **Fix.** The question names the request, and a client confirms only one that it still waits for. A mount cancels its requests as soon as its connection to
  the kernel is aborted.
- **Test.** `WriteFenceTest.CanceledUnlinkOfARunningClientDoesNotFollowTheRetry`.
- **Cost.** The question has about 10 more bytes.
