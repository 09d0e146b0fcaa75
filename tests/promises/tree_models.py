"""Trees that one writer changes in atomic steps, so that the state after each step is known."""
import collections
import os
import pathlib
import random
import zlib

MODEL_COUNT = 4
DIRECTORY_COUNT = 6
NAME_COUNT = 5


class MountClient:
    """The methods of hlfs.Client, for the files below a local directory."""

    def __init__(self, path):
        self.path = path

    def open(self, path, mode, buffering):
        return open(self.path + path, mode, buffering=buffering)

    def write_bytes(self, path, content):
        pathlib.Path(self.path + path).write_bytes(content)

    def __getattr__(self, name):
        def call_with_local_paths(*arguments, **options):
            return getattr(os, name)(*(self.path + value if isinstance(value, str) and value.startswith("/") else value
                                       for value in arguments), **options)
        return call_with_local_paths


def get_checksum(content):
    return zlib.crc32(content)


def group_hard_links(files):
    """`files` maps each path to a tuple of its file's identity and properties. Returns a text for each file."""
    groups = collections.defaultdict(list)
    for path, file in sorted(files.items()):
        groups[file].append(path)
    return [repr((paths, file[1:])) for file, paths in groups.items()]


def get_digest(files):
    return get_checksum("".join(group_hard_links(files)).encode())


def describe_tree(client, root_path):
    files = {}
    for directory in client.listdir(root_path):
        for name, status in client.listdir_stat(f"{root_path}/{directory}").items():
            path = f"{root_path}/{directory}/{name}"
            files[path] = (status.st_ino, status.st_nlink, get_checksum(client.read_bytes(path)))
    return get_digest(files)


def describe_local_tree(root_path):
    """Unlike describe_tree, includes modes, times and extended attributes."""
    files = {}
    for path in root_path.glob("*/*/*"):
        status = path.stat()
        xattrs = tuple((name, os.getxattr(path, name)) for name in sorted(os.listxattr(path)))
        files[str(path.relative_to(root_path))] = (
            status.st_ino, status.st_nlink, get_checksum(path.read_bytes()), status.st_mode, status.st_mtime_ns, xattrs)
    return set(group_hard_links(files))


class TreeModel:
    """Each method that changes the tree returns the value that describe_tree must return afterwards."""

    def __init__(self, root_path):
        self.directories = [f"{root_path}/d{index}" for index in range(DIRECTORY_COUNT)]
        self.files = {}  # The hard links of a file share one bytearray.

    def get_digest(self):
        link_counts = collections.Counter(map(id, self.files.values()))
        return get_digest({path: (id(content), link_counts[id(content)], get_checksum(content))
                           for path, content in self.files.items()})

    def create_directories(self, client):
        for path in self.directories:
            client.makedirs(path)
        return self.get_digest()

    def apply_random_change(self, library, clients):
        """Only `library` creates a file together with its content."""
        client, choice = random.choice(clients), random.random()
        source, target = (f"{random.choice(self.directories)}/n{random.randrange(NAME_COUNT)}" for _ in range(2))
        if source not in self.files:
            self.files[source] = bytearray(random.randbytes(random.choice([100, 100, 30000])))
            library.write_bytes(source, self.files[source])
        elif choice < 0.3 and target not in self.files:
            client.link(source, target)
            self.files[target] = self.files[source]
        elif choice < 0.6 and self.files.get(target) is not self.files[source]:
            client.rename(source, target)
            self.files[target] = self.files.pop(source)
        elif choice < 0.8:
            client.unlink(source)
            del self.files[source]
        else:
            content = self.files[source]
            content[:] = random.randbytes(len(content))
            with library.open(source, "r+b", 0) as file:
                file.write(content)
        return self.get_digest()
