# A recall let an earlier mapped store overwrite a synced write

Status: fixed

- **Found by** a tester model. Release 0.3.0, which has no fence, has the symptom too.
- **Symptom.** A mount has a store in a shared mapping, and loses only its outgoing packets for 20 s. Another mount overwrites those bytes and calls `fsync`. After the partition, the file has the earlier store.
- **Cause.** The recall of the outdated pages still arrived, and its attributes made the change *known* before the stores were collected. The [fence](../write-fence.md) skips the changes that a writer knew.
- **Fix.** For mapped stores, a change becomes known only after its recall has collected them, or with a later contact.
- **Limit.** The kernel does not tell when a store happened. One that precedes the mount's last contact counts as made at that contact.
- **Cost.** A store over another client's unflushed write can get `EIO` if an outage of 10 s begins before the mount's next renewal.
- **Test.** `WriteFenceTest.StoreIsFencedAlthoughTheRecallOfALaterChangeArrives`, which failed before the fix.
