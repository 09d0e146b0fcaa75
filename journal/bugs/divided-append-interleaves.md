# One append is interleaved with another mount's
Status: fixed

- **Found by:** a tester model.
- **Symptom:** 68 of 300 records of 1 MiB, and 17 of 10,000 of 3,000 bytes, had bytes of two writers. `writev` was affected too.
- **Cause:** the kernel divides a call after 256 pages or buffers, and a cached one at each page that is not up to date. A flush could fall
  between the parts.
- **Fix:** the mount reads the call's length from `/proc`, and stores the parts together (`DividedAppend`). A call that ends early releases
  the inode's lock, which a helper thread notices. [Unreadable calls](unreadable-append.md) remain.
- **Failed attempt:** the first version gave a reader zeros after an appender was killed, in 1 of 6 runs, probably because a `stat` lowered
  the kernel's size before the parts were stored. Size updates now wait for them.
- **Tests:** `test_mount_appends.py::test_divided_append_stays_contiguous`. Three more tests in that file cover calls that end early.
- **Cost:** one read of `/proc` for each write at the end of a file. A buffered append of 4 KiB took 37 to 47 µs before and 31 to 46 µs
  after, in three alternating runs at a load average of 140.
