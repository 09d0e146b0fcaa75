# A server can start without a disk that was mounted just before
Status: open

- **Found by:** one CI run on a loaded machine.
- **Symptom:** A server moved onto a disk of its own, and was killed within seconds. Without that disk it then kept running on the
  directory below the mount point, instead of exiting.
- **Cause:** Not proved; the logs were gone. The refusal needs the disk's location in the cluster map, which the map leader adds only
  after a poll. The test takes any new map version as that change, and the creation id now causes one too.
- **Test:** `test_operator_input.py::test_directory_below_the_mount_point_is_refused_but_a_copy_of_the_disk_is_accepted`.
