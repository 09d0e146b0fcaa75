"""Takes snapshots beside the jobs, and records what each contains as reads within the time of its creation."""
import collections
import concurrent.futures
import itertools
import random
import stat

from job_recorder import ARCHIVE_FILE_COUNT, REWRITTEN_FILE_COUNT, describe_file, describe_modeled_trees, hlfs
from job_recorder import read_version

KEPT_SNAPSHOT_COUNT = 3  # By each thread.


def list_link_counts(client, root_path):
    """Returns the number of names of each file below `root_path`, and the link count that each reports."""
    name_counts, link_counts, paths = collections.Counter(), {}, [root_path]
    for path in paths:
        for name, status in client.listdir_stat(path).items():
            if stat.S_ISDIR(status.st_mode):
                paths.append(f"{path}/{name}")
            else:
                name_counts[status.st_ino] += 1
                link_counts[status.st_ino] = status.st_nlink
    return [sorted(name_counts.items()), sorted(link_counts.items())]


class SnapshotRecorder:
    def __init__(self, cluster, record_file):
        self.cluster, self.record_file = cluster, record_file
        self.creations = []

    def read_snapshot(self, creation):
        def record_read(kind, key, function):
            self.record_file.record_call(kind, key, function, interval=(creation.start_time, creation.end_time))
        with hlfs.Client(self.cluster.client_config, snapshot=creation.key) as client:
            record_read("read_trees", "snapshot", lambda: describe_modeled_trees(client))
            for root_path in (f"/history-{random.randrange(4)}", f"/mount-{random.randrange(4)}", "/jobs/chains"):
                record_read("compare", "snapshot_link_counts", lambda: list_link_counts(client, root_path))
            for index in random.sample(range(REWRITTEN_FILE_COUNT), 4):
                record_read("read_version", f"rewritten{index}",
                            lambda: read_version(client, f"/jobs/rewritten/{index}"))
            index = random.randrange(ARCHIVE_FILE_COUNT)
            record_read("describe_archive_file", index, lambda: describe_file(client, f"/jobs/archive/a/{index}"))

    def read_all_snapshots(self):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(self.read_snapshot, self.creations))

    def take_snapshots(self, name_prefix, stop_event):
        """Reads each snapshot again before its deletion. A creation may fail while a shard has no leader."""
        creations = []
        for name in (f"{name_prefix}-{number}" for number in itertools.count()):
            if stop_event.wait(random.uniform(0, 2)):
                break
            creation = self.record_file.record_call("create_snapshot", name, lambda: self.cluster.run(
                "snapshot", "create", name, check=False).returncode)
            if creation.value == 0:
                creations.append(creation)
                self.read_snapshot(creation)
            if len(creations) > KEPT_SNAPSHOT_COUNT:
                creation = creations.pop(random.randrange(1, len(creations)))
                self.read_snapshot(creation)
                self.cluster.run("snapshot", "delete", creation.key)
        self.creations += creations
