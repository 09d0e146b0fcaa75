# File commands ignored mounts and the working directory

Status: fixed

- **Symptom.** In `MOUNT/home/a`, `hlfs rm -r ./runs` removed `/runs`. `hlfs rm -rf MOUNT/path` succeeded and removed nothing. `mkdir` also ignored the umask.
- **Cause.** Every operand started at the root of the file system.
- **Fix.** `PathOperands` lets the kernel resolve an operand that reaches a mount, and converts the result with `/proc/self/mountinfo`. It compares the cluster through a
  virtual extended attribute, and the directory by its inode number, because the kernel keeps the old path of a directory that another client has renamed.
- **Rejected.** Joining the working directory and the operand as text: the client would resolve an absolute symlink from its own root. Refusing every operand on a mount:
  that needs the same detection, and loses the parallel `rm -r`.
- **Cost.** One local `statx` for each name of an operand. `./x` outside a mount is now an error.
- **Tests.** `test_path_operands.py`.
