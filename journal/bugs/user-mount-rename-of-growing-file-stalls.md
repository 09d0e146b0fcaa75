# On a user's mount, the rename of a growing file stalls its reader
Status: open

- **Found by:** a tester model.
- **Symptom:** While another mount appended to a file, its rename and a read through an `O_RDWR` descriptor stalled for 2 s. No answer
  was wrong.
- **Cause:** From reading the code: `raise_size` opens the file's path to take the inode's lock, and so waits for the directory's lock.
  The rename holds that while it waits for the size update. A [similar cycle](user-mount-reads-wait-for-directory-lock.md) follows
  a truncation.
- **Test:** `test_mount_reads_beside_name_changes.py::test_rename_does_not_block_reads_of_a_growing_file`, an expected failure.
- **Attempts:** None.
