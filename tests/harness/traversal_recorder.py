"""Records traversals and changes of the same trees until SIGTERM: traversal_recorder.py HISTORY_FILE MOUNT...

A file or directory changes about once in two seconds, so most changes of a directory must recall a lease that another
mount has taken for a traversal like `ls -lR`.
"""
import contextlib
import itertools
import os
import random
import sys

from mount_recorder import (ERROR_NAMES, FILE_NAMES, GROUP_COUNT, ROOT_ID, Directory, History, generate_content,
                            get_file_id, is_stopping, open_descriptor, run_workers)

DIRECTORY_NAMES = [f"d{index}" for index in range(8)]
CHANGE_DELAY = 0.2
TRAVERSAL_DELAY = 0.06
INLINE_SEEDS = [0, 3, 6, 9]  # Their content takes one write request.


@contextlib.contextmanager
def suppress_recorded_errors():
    try:
        yield
    except OSError as error:
        if error.errno not in ERROR_NAMES:
            raise


@contextlib.contextmanager
def open_root(history, path):
    with open_descriptor(path, os.O_PATH, None) as descriptor:
        yield Directory(history, descriptor, get_file_id(descriptor))


@contextlib.contextmanager
def open_subdirectory(parent, name):
    with parent.open_entry(name, os.O_PATH) as (descriptor, directory_id):
        yield Directory(parent.history, descriptor, directory_id)


def read_directory(root, name, other_file_names=()):
    with suppress_recorded_errors(), open_subdirectory(root, name) as directory:
        for file_name in [*directory.list_entries(), *other_file_names]:
            with suppress_recorded_errors():
                directory.get_status(file_name)


def change_file(directory, name):
    with directory.open_entry(name, os.O_WRONLY) as (descriptor, file_id):
        def write_and_flush():
            os.pwrite(descriptor, generate_content(seed), size)
            os.close(os.dup(descriptor))
        mode, size, seed = 0o600 | random.randrange(0o100), random.randrange(300), random.choice(INLINE_SEEDS)
        request, function = random.choice([
            (f"SET_ATTRIBUTES mode: {mode}", lambda: os.fchmod(descriptor, mode)),
            (f"SET_ATTRIBUTES size: {size}", lambda: os.ftruncate(descriptor, size)),
            (f"WRITE offset: {size} length: {len(generate_content(seed))} seed: {seed}", write_and_flush)])
        directory.history.record(f"kind: {request} file_id: {file_id}", function)


def change_directory(root, name, target_name):
    with open_subdirectory(root, name) as source, open_subdirectory(root, target_name) as target:
        existing_names = source.list_entries()
        if not existing_names:
            return source.create_file(random.choice(FILE_NAMES))
        file_name, new_name = random.choice(existing_names), random.choice(FILE_NAMES)
        weights, actions = zip(
            (4, lambda: change_file(source, file_name)),
            (2, lambda: source.create_file(new_name)),
            (3, lambda: source.link(file_name, target, new_name)),
            (2, lambda: source.rename(file_name, target, new_name)),
            (2, lambda: source.remove(file_name)),
            (1, lambda: root.rename(name, root, name[:2] if name.endswith(".tmp") else f"{name}.tmp")))
        return random.choices(actions, weights)[0]()


def run_changes(history, path, reader_path=None):
    """With a `reader_path`, reads the affected directories through that mount just before and after each change."""
    with open_root(history, path) as root, open_root(history, reader_path or path) as reader_root:
        def read_directories():
            reader_root.list_entries()
            for name in names:
                read_directory(reader_root, name, FILE_NAMES)
        for index in itertools.cycle(range(len(DIRECTORY_NAMES))):
            if is_stopping.wait(CHANGE_DELAY):
                return
            all_names = sorted(root.list_entries())
            names = [all_names[index], random.choice(all_names)]
            if reader_path:
                read_directories()
            with suppress_recorded_errors():
                change_directory(root, *names)
            if reader_path:
                read_directories()


def run_traversals(history, path):
    with open_root(history, path) as root:
        while not is_stopping.wait(TRAVERSAL_DELAY):
            for name in root.list_entries():
                read_directory(root, name)


def plan_workers(history, mounts):
    """Half of the trees have independent readers, so that their changes continue while the reader's mount is paused."""
    with open_descriptor(mounts[0], os.O_PATH, None) as root_descriptor:
        root = Directory(history, root_descriptor, ROOT_ID)
        for group_index in range(GROUP_COUNT):
            group_name = f"traversal-{group_index}"
            root.create_directory(group_name)
            with open_subdirectory(root, group_name) as group:
                for name in DIRECTORY_NAMES:
                    group.create_directory(name)
            path, reader_path = (f"{mounts[(group_index + offset) % len(mounts)]}/{group_name}" for offset in (0, 1))
            if group_index < GROUP_COUNT // 2:
                yield run_changes, history, path, reader_path
            else:
                yield run_changes, history, path
                yield run_traversals, history, reader_path


if __name__ == "__main__":
    run_workers(plan_workers(History(sys.argv[1]), sys.argv[2:]))
