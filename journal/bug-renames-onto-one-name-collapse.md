# Thousands of renames onto one name timed out

Status: fixed

A tester model found it. Of 3,000 concurrent renames, 2,724 failed after 60 s.

**Cause.** Every contender retried within 100 ms, and each refused attempt costs log entries.

**Fix.** The holder of the target gives each refused contender a retry time, 3 ms after the previous one.

**Test.** `ContentionTest.RenamesOntoOneNameNeedFewRetries`.

**Cost.** At most 333 retries per second for one name.
