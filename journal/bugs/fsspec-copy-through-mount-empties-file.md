# fsspec's `put` and `get` empty a file that both of their paths name

Status: fixed

- **Found by:** a tester model.
- **Symptom:** With a local path on a mount that named the same file, for example by another hard link, `get` succeeded and left 0 bytes. `put` emptied the file
  and never returned (fsspec 2022.11).
- **Cause:** Both truncate the target in place, and only `cp_file` compared it with the source.
- **Fix:** They raise `shutil.SameFileError`, like fsspec's local file system, if the local file has the mount's inode number and the `st_ctime_ns` of the other.
  A `put` in a transaction writes a temporary file, and still succeeds.
- **Failed attempt:** With equal `st_ctime_ns` required, a second tester model emptied the file in 28 of 200 calls beside new links. The cluster's value must now lie between
  two local ones.
- **Limit:** By the code, an unchanged file in a restored copy of the cluster counts as the same one.
- **Tests:** `test_python_mount_copies.py`.
- **Cost:** One local `stat` for each file, and one in the cluster if the local file exists on a file system without a block device, such as FUSE, NFS or overlayfs.
