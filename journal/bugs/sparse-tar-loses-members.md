# `tar --sparse` writes a corrupt archive
Status: fixed

- **Found by:** a tester model.
- **Symptom:** for a file with gaps at offsets that are no multiples of 512, such as an HDF5 file, `tar --sparse` exited with 0, and its archive
  lacked the later members. `qemu-img convert` copied wrong bytes.
- **Cause:** `SEEK_DATA` and `SEEK_HOLE` returned the exact edges of the extents. GNU tar pads each region to 512 bytes, but declares their unpadded sum.
- **Fix:** the home reports only whole aligned blocks of 4 KiB as holes, apart from the end of the file. That covers the mount, the library and snapshots.
- **Limit:** `st_blocks` is the sum of the stored bytes, rounded up to 4 KiB, so a file with many small gaps can have fewer blocks than data, as on a compressing
  file system. That makes a program search for holes, and it then finds none. Only 0 blocks would mislead, and a file with data has at least one.
- **Tests:** `test_mount_holes.py`.
- **Cost:** a copy stores zeros for gaps within a block of 4 KiB.
