# A change failed after 10 minutes although its timeout was longer

Status: fixed

- **Found by** a model that compared the documented limits with the promises.
- **Symptom.** With a timeout of an hour, a change that was in flight at the start of an outage failed with `EIO` after 10 minutes.
- **Cause.** The router repeated a request for at most half of the lifetime of its record.
- **Fix.** That limit is gone. The shard already refuses a repeat whose record may have expired, and the client then reports `EIO`.
  That needs a shard that runs for at least 15 minutes without this client.
- **Test.** `LongOutageTest.ChangeInFlightIsRepeatedForTheWholeTimeout`.
- **Cost.** None.
