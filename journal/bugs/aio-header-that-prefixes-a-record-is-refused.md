# An AIO write was refused if an append of its batch started with its bytes
Status: fixed

- **Found by:** a tester model, as a regression of [another fix](aio-append-overwrites.md).
- **Symptom:** one `io_submit` appended a record and wrote its sequence number at offset 0. That write failed with `EOPNOTSUPP`.
- **Cause:** the request also matched the first part of a split append, which the mount accepted at any offset.
- **Fix:** a request that equals a whole positional write, and starts below the kernel's size, is no part of a longer append.
- **Test:** `test_mount_asynchronous_writes.py::test_aio_header_may_be_a_prefix_of_an_append_of_its_batch`.
- **Cost:** none added. The comparison stays quadratic: the tester measured 3.9 s instead of 0.08 for 512 appends and one header.
