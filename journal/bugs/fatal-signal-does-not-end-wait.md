# A fatal signal does not always end a call's wait

Status: open

- **Found by** a tester model.
- **Symptom.** In an outage, a process stays in its call until the cluster answers or the call times out, although a fatal signal
  is pending.
- **Cause.** The kernel's INTERRUPT does not say whether the signal is fatal, and a handled signal must not interrupt a change.
  The mount reads the answer from `/proc`, where it recognized only SIGKILL.
- **Fix.** It now recognizes every fatal signal. Three cases remain: the caller is outside the mount's PID namespace, so that the
  kernel reports thread id 0; it is traced, so that the tracer may discard the signal; or it waits in the kernel for an inode's
  lock. The mount gets no information that could decide these.
- **No refusal.** Once the mount has read a request, `request_wait_answer` waits uninterruptibly, and sends the same INTERRUPT for any
  signal. Answering each one with `EINTR` would make a program with a handler repeat a change that has taken effect. `inode_lock`
  sends nothing. Running the mount in the host's PID namespace avoids the first case.
- **Test.** `test_fatal_signal_ends_the_wait`; `test_sigkill_ends_the_wait_of_a_caller_outside_the_pid_namespace` and
  `test_fatal_signal_ends_the_wait_outside_the_pid_namespace`, both expected failures.
- **Cost.** None.
