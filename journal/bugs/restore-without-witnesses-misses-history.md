# A restore on new machines misses the history of an earlier restore

Status: open

**Found by** a tester model, as the remainder of [the repeated restore](repeated-restore-forgets-history.md).

**Effect.** A cluster in history H1 is restored from a backup that predates H1, and all restored servers have lost their witness directories. Clients of H1 time out instead of getting `EIO`.
Servers that joined in H1 keep handing out their map, and a new client that takes it fails. No wrong answer was seen.

**Cause.** Neither the backup nor any running server names H1, so the new map does not list it as abandoned.

**Not built.** Ids that are ordered by the wall clock would cover it, but two histories could then abandon each other after a step of the clock.

**Workaround.** Restart all clients, and empty the servers that joined after the backup before they start.

**Test.** `test_restore_limits.py::test_restore_on_new_machines_abandons_the_history_of_an_earlier_restore`, an expected failure.
