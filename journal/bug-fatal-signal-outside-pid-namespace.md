# No fatal signal ends the wait of a caller outside the mount's PID namespace
Status: open

The documents admitted this. The call ends when the cluster answers, or after 5 minutes.

**Cause.** Once the mount has read a request, `request_wait_answer` waits uninterruptibly. It sends the same `INTERRUPT` for any signal, and
the thread id is 0, so the mount cannot see whether the signal is fatal. Answering every `INTERRUPT` with `EINTR` was rejected: a program with a
handler would repeat a change that has taken effect. Running the mount in the host's PID namespace avoids this.

**Test.** `test_mount_kernel_limits.py::test_fatal_signal_ends_the_wait_outside_the_pid_namespace`.
