# The next holder of a lock misses the previous holder's mapped stores
Status: open

- **Found by:** a tester model, from a [stated limit](../remaining-leads.md).
- **Symptom:** A process stores through a shared mapping of one file, and unlocks another. The next holder, on another mount, reads the former byte through a descriptor
  that was already open. With `pwrite` in place of the store, it reads the new one.
- **Cause:** An [unlock](../write-fence.md#unlocks) waits for the writes that the mount has received. The kernel sends a store only when it writes the page back.
- **Not tried:** Collect the stores of all files that the mount has open with `O_RDWR` before each unlock, as a recall does for one file.
- **Test:** `test_faults_fence_limits.py::test_unlock_follows_the_stores_of_an_existing_mapping`, an expected failure.
