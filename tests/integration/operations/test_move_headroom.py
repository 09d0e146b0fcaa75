"""A file of 20 MiB moves to a shard whose leader has 95 MiB available, and whose followers are empty."""
import os
import shutil

from local_cluster import import_hlfs
from separate_servers import SeparateServers


# Of 2,000 MiB, 200 are the reserve and 100 the headroom.
def test_move_that_fits_on_the_leader_finishes(tmp_path):
    with SeparateServers(tmp_path, 3) as cluster:
        cluster.create_cluster(["size=2000m"] * 3, create_options=("--shards-per-server", 1))
        cluster.run("rebalance", "pause")
        with import_hlfs().Client(cluster.client_config) as client:
            client.write_bytes("/0", os.urandom(20 << 20))
            source = cluster.run_json("info", "/0")["hashed_server"]
            for index in range(1, 100):
                client.rename(f"/{index - 1}", f"/{index}")
                destination = cluster.run_json("info", f"/{index}")["hashed_server"]
                if destination != source:
                    break
        directory = cluster.get_data_directory(destination)
        with open(directory / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(directory).free - (295 << 20))
        cluster.run("rebalance", "resume")
        cluster.wait_for_rebalance()
