# An open descriptor never sees another mount's overwrite
Status: fixed

- **Found by:** a tester model.
- **Cause:** only an open or a lock dropped cached pages.
- **Fix:** an earlier change: [the home announces a change](../page-cache.md#noticing-a-change). That entry has the cost.
- **Test:** `test_mount_content.py::test_open_descriptor_and_mapping_see_a_flushed_overwrite`.
