# A lock through a read-only descriptor did not protect another descriptor's writes

Status: fixed

- **Found by** a tester model.
- **Symptom.** Two mounts incremented a counter 100 times under `flock`, and it reached 50.
- **Cause.** The descriptors of a file with several names had different kernel inodes, of which a lock revalidated one. An unlock
  wrote mappings back only through a writable handle.
- **Fix.** A file has one kernel inode on each mount, and locks act on its page cache whatever the handle's mode.
- **Test.** `test_lock_of_a_read_only_descriptor_covers_the_writes_to_a_linked_file`;
  `test_lock_of_a_read_only_descriptor_covers_the_mapping_of_another`.
- **Cost.** Not measured.
