# Serial retries exceeded their timeout in an outage
Status: fixed

- **Found by:** a tester model, as a regression of the serial retries of unconfirmed changes.
- **Symptom:** After a client's pause, 40 writes with a timeout of 10 s failed after 10, 12, ... 88 s of an outage. Writes to healthy
  shards waited behind them.
- **Cause:** Each attempt at a silent shard held the only slot for 2 s, and that wait extended the deadlines of all others.
- **Fix:** After an unanswered attempt, each waiting change leaves the queue, and enters it again only once its shard has answered a
  ping.
- **Test:** `test_unconfirmed_changes.py`.
- **Cost:** The retries stay serial. At a round trip of 50 ms, the tester measured 17 s for 240 writes that a pause of 3 s had left
  unconfirmed; concurrent retries took 3.3 s for 362.
