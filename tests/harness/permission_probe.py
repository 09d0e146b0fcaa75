"""Makes one call in each subdirectory of the working directory, and prints the outcomes as JSON.

The name of a subdirectory starts with a key of FILE_CALLS or DIRECTORY_CALLS, followed by a colon.
"""
import ctypes
import errno
import json
import os


def write_byte(path):
    with open(os.open(path, os.O_WRONLY), "wb") as file:
        file.write(b"x")


def open_with_openat2(path, flags):
    how = (ctypes.c_uint64 * 3)(flags)
    descriptor = ctypes.CDLL(None, use_errno=True).syscall(437, -100, os.fsencode(path), how, ctypes.c_long(24))
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "openat2 failed")
    os.close(descriptor)


def open_file(path, flags):
    os.close(os.open(path, flags, 0o2755))


FILE_CALLS = {
    "read": lambda path: open_file(path, os.O_RDONLY),
    "write": write_byte,
    "truncate": lambda path: os.truncate(path, 1),
    "access": lambda path: [os.access(path, mask, effective_ids=is_effective)
                            for mask in (os.R_OK, os.W_OK, os.X_OK) for is_effective in (False, True)],
    "link": lambda path: os.link(path, path + ".link"),
    "chmod": lambda path: os.chmod(path, 0o2644),
    "chown": lambda path: os.chown(path, os.geteuid(), -1),
    "chgrp": lambda path: os.chown(path, -1, os.getegid()),
    "touch": os.utime,
    "utime": lambda path: os.utime(path, (1, 1)),
    "setxattr": lambda path: os.setxattr(path, "user.name", b"value"),
    "listxattr": os.listxattr,
}
DIRECTORY_CALLS = {
    "search": lambda path: os.stat(f"{path}/file").st_size,
    "list": lambda path: sorted(os.listdir(path)),
    "chdir": os.chdir,
    "create": lambda path: open_file(f"{path}/new", os.O_CREAT),
    "unlink": lambda path: os.unlink(f"{path}/file"),
    "rename": lambda path: os.rename(f"{path}/file", f"{path}/new"),
    "label": lambda path: os.setxattr(path, "user.name", b"value"),
    "open_or_create": lambda path: open_file(f"{path}/file", os.O_CREAT | os.O_RDWR),
    "openat2_or_create": lambda path: open_with_openat2(f"{path}/file", os.O_CREAT | os.O_RDWR),
    "open_or_create_fifo": lambda path: open_file(f"{path}/file", os.O_CREAT | os.O_RDWR),
    "follow_symlink": lambda path: os.stat(f"{path}/file").st_mode,
    "traverse_symlink": lambda path: os.stat(f"{path}/file/.").st_mode,
    "read_symlink": lambda path: os.readlink(f"{path}/file"),
}


def get_outcome(name):
    call_name = name.partition(":")[0]
    try:
        return FILE_CALLS[call_name](f"{name}/file") if call_name in FILE_CALLS else DIRECTORY_CALLS[call_name](name)
    except OSError as error:
        return errno.errorcode[error.errno]


def print_outcomes():
    root = os.open(".", os.O_PATH)
    outcomes = {}
    for name in os.listdir():
        outcomes[name] = get_outcome(name)
        os.fchdir(root)
    print(json.dumps(outcomes))


if __name__ == "__main__":
    print_outcomes()
