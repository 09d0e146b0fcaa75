# A replacement disk that is bind-mounted through a subdirectory is refused
Status: fixed

- **Found by:** a tester model.
- **Symptom:** The data directory was the root of a disk, and is now a bind mount of a subdirectory of an empty disk. The server exits
  with `is not mounted`. Mounting the new disk's root works.
- **Cause:** `check_member_location` compares the directory's depths within its file system, which include the root of a bind mount.
- **Fix:** The map also records the other paths of a data directory that is a bind mount, from the mount table. A missing disk leaves that source as it was, so a deeper
  directory is accepted if its source is a new one. systemd's mount of a directory onto itself has no source.
- **Cost:** Those paths in each server's record. A process that cannot see the source, as in a container, still refuses a deeper directory.
- **Test:** `test_bind_mounted_disk.py::test_subdirectory_of_replacement_disk_is_accepted`.
- **Attempts:** Two rules were rejected without a build: counting the depth from the mount point, and accepting any file system other
  than the enclosing one and `/`. If the source of a bind mount is the mount point of a missing disk, the data directory is also a
  subdirectory of another file system, so both would accept it. `test_bind_mount_of_unmounted_disk_is_refused` has that case.
