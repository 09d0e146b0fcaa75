# `tar --sparse` archived zeros for a mapped file
Status: fixed

- **Found by:** a tester model.
- **Symptom:** A process sized a file and filled it through a mapping. Before its `msync`, `tar -cS` on the same mount archived only zeros.
- **Cause:** `st_blocks` was 0, for which `tar` sends no `SEEK_DATA`. Only that request [collects the stores](seek-misses-mapped-writes.md).
- **Fix:** A file that is not empty has at least one block while the mount has an `O_RDWR` handle of it.
- **Test:** `test_mount_mapped_writes.py::test_sparse_tar_archives_unsynced_stores`.
- **Cost:** `du` counts 512 bytes for such an open file that is one hole.
