# Calls hang on a killed mount of a user other than root
Status: fixed

The documents admitted this for machines without `fusectl`.

**Cause.** A notifying thread waits uninterruptibly for the page of an unanswered read, and keeps `/dev/fuse` open. Such a user's watchdog could not abort the connection.

**Fix.** That watchdog keeps the descriptor. It fails the queued requests, and each request id from the latest one down, until the process has exited.

**Test.** `test_killed_mount_of_a_user_exits_during_an_invalidation[False]`. **Cost.** A store to shared memory for each request.
