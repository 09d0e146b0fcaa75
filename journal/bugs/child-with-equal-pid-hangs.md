# A forked Python process with its parent's id hung in its first call
Status: fixed

A tester model suspected it from the code. It showed when process 1 of a container forked into a new PID namespace; `timeout` did not end the call.

**Cause.** The module compared process ids to recognize an inherited connection, so the child waited for a thread that it did not have.

**Fix.** A `pthread_atfork` handler counts the forks instead.

**Test.** `test_fork_with_equal_pid.py`. **Cost.** None.
