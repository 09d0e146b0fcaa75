# A contended directory rename fails with ESTALE
Status: open

Found by CI: `test_mount_races.py::test_writers_on_two_mounts_rotate_the_same_names[change_directories]` got `ESTALE` from a rename
within one directory, while two mounts created, renamed and removed the same three names. The rename has no effect.
