# A mapped store beyond another mount's truncation dropped an `fchmod`, and hid the truncation
Status: fixed

- **Found by:** a tester model.
- **Symptom:** a mount had buffered a store when another one truncated the file below that page. An `fchmod` then succeeded without an
  effect. After an `fsync` the first mount kept reading the truncated bytes, also through a new descriptor.
- **Cause:** the home answered such a write at once. It skipped the attributes that the write carried, and the client took the reply's
  version, which was that of the truncation, for its own.
- **Fix:** a write with attributes is committed even if none of its bytes remain. The reply [lists its versions](fallocate-loses-mapped-stores.md).
- **Tests:** the first three of `test_mount_own_changes.py`.
- **Cost:** none beyond that field.
