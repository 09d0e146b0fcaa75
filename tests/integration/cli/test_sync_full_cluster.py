"""An import that finds the cluster full."""
import os
import subprocess
import time

import pytest

from local_cluster import import_hlfs, wait_until
from separate_servers import SeparateServers

pytestmark = pytest.mark.native_only


def test_repetition_compares_the_files_that_a_failed_import_has_skipped(tmp_path):
    source = tmp_path / "source"
    (source / "runs").mkdir(parents=True)
    for name in "ab":
        (source / name).write_text(name)
        os.utime(source / name, (10**9, 10**9))
        os.link(source / name, tmp_path / f"outside_{name}")  # The decision then waits for the end of the walk.
    (tmp_path / "cluster").mkdir()
    with SeparateServers(tmp_path / "cluster", 1) as cluster:
        cluster.create_cluster(["size=256m"], create_options=["--shards-per-server", 1])
        arguments = ["sync", "--delete", source, "hlfs:/archive"]
        time.sleep(1.5)
        cluster.run(*arguments)
        time.sleep(1.5)
        for old_name, new_name in ("ac", "ba", "cb"):
            os.rename(source / old_name, source / new_name)
        time.sleep(1.5)
        with import_hlfs().Client(cluster.client_config) as client:
            for name in "ab":  # Renews the copy's ctime.
                client.link(f"/archive/{name}", "/link")
                client.unlink("/link")
            (source / "runs/large").write_bytes(os.urandom(1 << 20) * 256)
            (source / "notes").write_text("new")
            time.sleep(1.5)
            assert "space" in cluster.run(*arguments, check=False).stderr
            subprocess.run(["mount", "-o", "remount,size=1g", cluster.get_data_directory(0)], check=True)
            wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, poll_seconds=1)
            assert [client.read_bytes(f"/archive/{name}") for name in "ab"] == [b"b", b"a"]
