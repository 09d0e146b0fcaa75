# A client could not close beside a server with an older cluster map
Status: fixed

- **Found by:** a tester model, as a regression of the refusal of clients after a restore.
- **Symptom:** In an outage in which only a server with an older map answered, `close()` never returned.
- **Cause:** Each older map started a check of the client's history, each failed check fetched the map again, and `shut_down` waited
  for all checks.
- **Fix:** At most one check runs, and `shut_down` does not wait for it.
- **Test:** `test_close_in_outage.py`.
- **Cost:** None.
