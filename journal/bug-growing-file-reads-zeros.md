# A reader of a growing file gets zeros
Status: open

Found by a tester model, and by `test_mount_concurrent_content.py::test_reader_of_a_growing_file_sees_no_zeros`. A `read` on a mount that
reaches the end of a file during an append returns zeros in place of the appended bytes. [kernel-file-size.md](kernel-file-size.md) has
the probable cause and the attempts that failed.
