"""Takes snapshots beside the jobs, and records what each contains as reads within the time of its creation."""
import collections
import random
import stat

from job_recorder import ARCHIVE_FILE_COUNT, REWRITTEN_FILE_COUNT, describe_file, describe_modeled_trees, hlfs
from job_recorder import read_version

KEPT_SNAPSHOT_COUNT = 6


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
        for creation in self.creations:
            self.read_snapshot(creation)

    def take_snapshots(self, stop_event):
        """Reads each snapshot again before its deletion. A creation may fail while a shard has no leader."""
        number = 0
        while not stop_event.wait(random.random()):
            number += 1
            creation = self.record_file.record_call("create_snapshot", f"s{number}", lambda: self.cluster.run(
                "snapshot", "create", f"s{number}", check=False).returncode)
            if creation.value == 0:
                self.creations.append(creation)
                self.read_snapshot(creation)
            if len(self.creations) > KEPT_SNAPSHOT_COUNT:
                creation = self.creations.pop(random.randrange(1, len(self.creations)))
                self.read_snapshot(creation)
                self.cluster.run("snapshot", "delete", creation.key)
