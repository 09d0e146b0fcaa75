# The lock of a killed client does not expire while its file keeps moving

Status: open

- **Found by:** a tester model.
- **Symptom:** With a rename about every 10 s, the lock was still held 60 s after the kill, instead of 15 s.
- **Cause, from reading:** `HandleTable::is_alive` counts every holder as alive for 15 s after a file's arrival. A move does not carry the holders' ages.
- **Fix:** None.
- **Test:** `test_dead_lock_holder_beside_moves.py`, an expected failure.
- **Cost:** None.
- **Attempts:** None was built. A fix must transfer those ages without expiring a live holder that has not yet found the new home.
