# An AIO write is refused if its batch appends the same bytes
Status: open

- **Found by:** a developer model, as the cost of [a fix](aio-append-overwrites.md).
- **Symptom:** one `io_submit` appends `a` to a file and writes `a` at offset 0. The second write fails with `EOPNOTSUPP`, and has no effect.
- **Cause:** `fuse_write_flags` omits `RWF_APPEND`, and a request does not name its control block. The mount tells the two kinds apart by
  their offsets and bytes, and refuses a request that matches both.
- **Attempts:** two fixes have narrowed the refusal: that one, and [one for prefixes](aio-header-that-prefixes-a-record-is-refused.md).
  A guess could overwrite another mount's append.
- **Test:** `test_mount_asynchronous_writes.py::test_aio_write_may_equal_an_append_of_its_batch`, an expected failure.
