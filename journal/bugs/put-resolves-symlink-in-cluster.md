# `put FILE MOUNT/DIRECTORY/` resolved a target symlink from the cluster's root

Status: fixed

- **Found by** a tester model, in 0.3.0.
- **Symptom.** The directory had an absolute symlink with the source's name. The cluster's unrelated file at that path was overwritten.
- **Cause.** The kernel resolved only the directory. The copy appended the name, and followed the symlink inside the cluster.
- **Fix.** `PathOperands::follow_entry` resolves each paired target that the copy would follow.
- **Test.** `test_path_operands.py::test_put_into_a_directory_follows_a_symlink_as_the_kernel_does`.
- **Cost.** One lookup for each operand of this form, 64 at a time. A first version used a serial `lstat` on the mount, and was 3 to 6 times slower.
