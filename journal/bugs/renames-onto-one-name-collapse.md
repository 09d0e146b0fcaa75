# Thousands of renames onto one name timed out

Status: fixed

A tester model found it. Of 3,000 concurrent renames, 2,724 failed after 60 s.

**Cause.** Every contender retried within 100 ms, and each refused attempt costs log entries.

**Fix.** The holder of the target gives each refused contender a retry time, 3 ms after the previous one.

On a loaded machine, 605 renames still failed: they commit one at a time, and together took longer than their timeout. While other
renames keep replacing the target, the refusal is now `kOverloaded`, and its delay extends the deadline like any wait in an advancing
queue. All 3,000 then succeeded, in 111 s.

**Test.** `ContentionTest.RenamesOntoOneNameNeedFewRetries`; `SlowClusterTest`.

**Cost.** At most 333 retries per second for one name.
