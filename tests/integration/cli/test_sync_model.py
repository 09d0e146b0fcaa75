"""Repeated and interrupted syncs and restores of random trees with hard links, against a model of the source."""
import concurrent.futures
import contextlib
import dataclasses
import os
import pathlib
import random
import shutil
import signal
import stat
import subprocess
import time

import pytest

from local_cluster import HLFS_BINARY
from test_sync import describe_tree

ROUND_COUNT = 4
NAMES = ["a", "b", "c", "d", "e", os.fsdecode(b"\xff\n")]
COMMON_TIME = 10**18 + 1  # The files with this modification time differ only in content, and get no hard links.
SEEDS = range(int(os.environ.get("HLFS_SYNC_SEED_COUNT", 4)))


@dataclasses.dataclass(eq=False)
class Inode:
    type: int
    content: bytes | str | bool = False  # As in describe_tree.
    mode: int = 0o755
    owner: int = 0
    modify_time: int = COMMON_TIME
    xattrs: dict = dataclasses.field(default_factory=dict)


class TreeModel:
    """Applies each random change to `inodes` and to the directory `root`."""

    def __init__(self, root, generator):
        self.root, self.generator = root, generator
        self.inodes = {pathlib.Path(): Inode(stat.S_IFDIR)}
        root.mkdir()
        self.write_metadata(pathlib.Path())

    def describe(self):
        """Like describe_tree, without the times of directories."""
        first_names = {}
        return {str(path): (inode.type | inode.mode, inode.owner, inode.owner,
                            inode.type != stat.S_IFDIR and inode.modify_time, hash(inode.content), dict(inode.xattrs),
                            first_names.setdefault(inode, str(path)))
                for path, inode in sorted(self.inodes.items())}

    def select_path(self, *types):
        paths = [path for path, inode in sorted(self.inodes.items()) if inode.type in types]
        return self.generator.choice(paths) if paths else None

    def clear_path(self, kept_path=None):
        """Returns a name that no longer exists, or None if that would remove `kept_path`."""
        path = self.select_path(stat.S_IFDIR) / self.generator.choice(NAMES)
        if kept_path and (kept_path.is_relative_to(path) or path.is_relative_to(kept_path)):
            return None
        if path in self.inodes and self.inodes[path].type == stat.S_IFDIR:
            if self.generator.random() < 0.7:
                return None
            shutil.rmtree(self.root / path)
        elif path in self.inodes:
            (self.root / path).unlink()
        self.inodes = {other: inode for other, inode in self.inodes.items() if not other.is_relative_to(path)}
        return path

    def write_metadata(self, path):
        inode, full_path = self.inodes[path], self.root / path
        os.lchown(full_path, inode.owner, inode.owner)
        if inode.type != stat.S_IFLNK:
            full_path.chmod(inode.mode)
            for name in os.listxattr(full_path):
                os.removexattr(full_path, name)
            for name, value in inode.xattrs.items():
                os.setxattr(full_path, name, value)
        if inode.type != stat.S_IFDIR:
            os.utime(full_path, ns=(0, inode.modify_time), follow_symlinks=False)

    def create_inode(self, path, inode):
        if inode.type == stat.S_IFDIR:
            (self.root / path).mkdir()
        elif inode.type == stat.S_IFLNK:
            (self.root / path).symlink_to(inode.content)
        else:
            (self.root / path).write_bytes(inode.content)
        self.inodes[path] = inode
        self.write_metadata(path)

    def make_content(self):
        return self.generator.randbytes(self.generator.choice([10, 70_000]))

    def make_time(self):
        return self.generator.randrange(10**18)

    def create_entry(self):
        if path := self.clear_path():
            self.create_inode(path, self.generator.choice([
                Inode(stat.S_IFDIR), Inode(stat.S_IFREG, self.generator.randbytes(10)),
                Inode(stat.S_IFLNK, f"missing{self.generator.randrange(2)}", 0o777, modify_time=0),
                *[Inode(stat.S_IFREG, self.make_content(), modify_time=self.make_time())] * 2]))

    def add_name(self, is_rename):
        source = self.select_path(stat.S_IFREG, stat.S_IFLNK)
        if not source or not is_rename and self.inodes[source].modify_time == COMMON_TIME:
            return
        if path := self.clear_path(source):
            if is_rename:
                os.rename(self.root / source, self.root / path)
            else:
                os.link(self.root / source, self.root / path, follow_symlinks=False)
            self.inodes[path] = self.inodes.pop(source) if is_rename else self.inodes[source]

    def separate_name(self):
        if path := self.select_path(stat.S_IFREG):
            (self.root / path).unlink()
            self.create_inode(path, dataclasses.replace(self.inodes[path]))

    def overwrite_file(self):
        if path := self.select_path(stat.S_IFREG):
            inode = self.inodes[path]
            if inode.modify_time == COMMON_TIME:
                inode.content = self.generator.randbytes(10)
            else:
                inode.content, inode.modify_time = self.make_content(), self.make_time()
            self.create_inode(path, inode)

    def change_metadata(self):
        path = self.select_path(stat.S_IFREG, stat.S_IFDIR)
        inode = self.inodes[path]
        inode.mode, inode.owner = self.generator.choice([0o700, 0o755, 0o2750]), self.generator.choice([0, 1000])
        inode.xattrs = self.generator.choice([{}, {"user.a": b"1"}, {"user.a": b"2", "trusted.b": b""}])
        self.write_metadata(path)

    def apply_changes(self, change_count):
        changes = {self.create_entry: 6, lambda: self.add_name(False): 5, lambda: self.add_name(True): 2,
                   self.separate_name: 2, self.overwrite_file: 2, self.change_metadata: 2, self.clear_path: 1}
        for change in self.generator.choices(list(changes), list(changes.values()), k=change_count):
            change()


def describe_files(root):
    return {name: (*values[:3], not stat.S_ISDIR(values[0]) and values[3], *values[4:])
            for name, values in describe_tree(root).items()}


def find_unchanged_names(old_description, description):
    """Returns the names of the files that have kept their names, content and metadata."""
    changed_files = {values[-1] for name in {*old_description, *description}
                     if old_description.get(name) != description.get(name)
                     for values in (old_description.get(name), description.get(name)) if values}
    return [name for name, values in description.items() if values[-1] not in changed_files]


def run_with_interruption(cluster, generator, *arguments):
    """Any time of the signal must give the same result."""
    command = [HLFS_BINARY, "--config", cluster.client_config, *arguments]
    with subprocess.Popen([*command, "-j", "2"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        time.sleep(generator.uniform(0.01, 0.08))
        # A request of a killed import could take effect after the next command has started.
        process.send_signal(signal.SIGINT if arguments[-1].startswith("hlfs:") else signal.SIGKILL)
    part_count = generator.choice([1, 1, 3])
    parts = [[*command, "-j", str(generator.choice([1, 64])), "--part", f"{number}/{part_count}"]
             for number in generator.sample(range(1, part_count + 1), part_count)]
    with concurrent.futures.ThreadPoolExecutor(generator.choice([1, part_count])) as executor:
        list(executor.map(subprocess.check_output, parts))


def restore_with_interruption(cluster, generator, snapshot_name, source, target):
    """Signals a restore after its first change, and repeats it unless the target exists, which must then be whole."""
    command = [HLFS_BINARY, "--config", cluster.client_config, "snapshot", "restore", snapshot_name, source,
               f"hlfs:/{target.parent.name}/{target.name}"]

    def list_temporary_paths():
        return [target.with_name(name) for name in os.listdir(target.parent) if name.startswith(f".{target.name}.")]

    signal_number = generator.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None and not list_temporary_paths():
            time.sleep(0.001)
        time.sleep(generator.choice([0, 0.002, 0.01]))
        process.send_signal(signal_number)
    assert process.returncode in (0, -signal_number)
    for path in list_temporary_paths():
        assert process.returncode == -signal.SIGKILL
        with contextlib.suppress(FileNotFoundError):  # The killed command may have sent its final rename.
            path.rename(target.with_name(f"abandoned-{target.name}"))
    if process.returncode != 0 and not target.exists():
        subprocess.check_output(command)


@pytest.mark.parametrize("seed", SEEDS)
def test_copies_of_a_changing_tree_match_its_model(mounted_cluster, directories, tmp_path, seed):
    cluster, generator, name = mounted_cluster, random.Random(seed), directories[0].name
    model = TreeModel(tmp_path / "source", generator)
    imported, exported, operand = directories[0] / "tree", tmp_path / "export", f"hlfs:/{name}/tree"
    previous, inode_numbers, restore_generator = {}, {}, random.Random(seed)
    for round_index in range(ROUND_COUNT):
        model.apply_changes(25 if round_index else 80)
        expected = model.describe()
        assert describe_files(model.root) == expected
        for source, target, path in [(str(model.root), operand, imported), (operand, str(exported), exported)]:
            run_with_interruption(cluster, generator, "sync", "--delete", source, target)
            assert describe_files(path) == expected, (round_index, path)
            assert describe_tree(path) == describe_tree(model.root)
            for file_name in find_unchanged_names(previous, expected):
                assert (path / file_name).lstat().st_ino == inode_numbers[path / file_name], (round_index, file_name)
            inode_numbers |= {path / file_name: (path / file_name).lstat().st_ino for file_name in expected}
        cluster.run("snapshot", "create", f"{name}-{round_index}")
        if round_index > 0:
            earlier_snapshot, restored = f"{name}-{round_index - 1}", f"restored{round_index}"
            restore_with_interruption(cluster, restore_generator, earlier_snapshot, operand, directories[0] / restored)
            assert describe_files(imported) == expected
            live_inode_numbers = {path.lstat().st_ino for path in imported.rglob("*")}
            check_restored_tree(directories[0] / restored, previous, live_inode_numbers)
            # Its files have links to `imported`, which must not change.
            run_with_interruption(cluster, generator, "sync", "--snapshot", f"{name}-{round_index}", "--delete",
                                  operand, str(directories[0] / restored))
            assert [describe_files(directories[0] / restored), describe_files(imported)] == [expected] * 2
            if generator.random() < 0.5:
                shutil.rmtree(directories[0] / restored)
            cluster.run("snapshot", "delete", earlier_snapshot)
        previous = expected
    cluster.run("snapshot", "delete", f"{name}-{ROUND_COUNT - 1}")


def check_restored_tree(root, expected, live_inode_numbers):
    """A link to a live file has that file's metadata."""
    actual = describe_files(root)
    assert actual.keys() == expected.keys()
    for name, values in actual.items():
        indexes = [4, 6] if (root / name).lstat().st_ino in live_inode_numbers else range(len(values))
        assert [values[index] for index in indexes] == [expected[name][index] for index in indexes], name
