# After a killed `open`, the next one could keep outdated pages
Status: fixed

- **Found by:** a developer model, by reading the code. Not observed on a real mount.
- **Cause:** the release of a handle proves that its open has dropped the pages of older versions. A canceled open released its handle
  too, although the kernel drops nothing after an error.
- **Fix:** a canceled open confirms nothing.
- **Test:** `OpenFileTableTest.CanceledOpenDoesNotConfirmThatOlderPagesAreDropped`.
- **Cost:** none.
