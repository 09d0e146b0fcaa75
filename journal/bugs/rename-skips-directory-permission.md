# A rename moves a directory without the permission to write it

Status: fixed

**Found by** a tester model, in random races that it compared with tmpfs.

**Effect.** A user renamed a file to another directory. While the call waited for the kernel's mutex, another mount replaced the file with a directory of root with mode 0700.
The call moved that directory instead of failing with `EACCES`, in 3 of 3 trials.

**Cause.** The kernel checks a source's write permission only if it is a directory, and the request of a file's rename applied to whatever had the name by then.
That interval was about one round trip, until the [lookups moved before the mutex](../rename-mutex.md).

**Fix.** An unprivileged rename between directories names the file that the kernel has resolved. If another one has the name, the mount looks it up, checks the write
permission of a directory, and repeats the request for that id.

**Test.** `RenameMutexTest.DirectoryThatHasReplacedTheSourceNeedsTheWritePermission`, `FileThatHasReplacedTheSourceIsRenamed`.

**Cost.** One more lookup if the source has been replaced, or if the kernel repeats the call.
