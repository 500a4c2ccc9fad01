import contextlib
import shutil

import pytest
from harness.cluster import Cluster


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts a cluster, which is stopped and deleted after the test."""
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path, ignore_errors=True)

        def start(*options, node_count=3, feed_count=1):
            cluster = Cluster(tmp_path / "cluster")
            cleanup.callback(cluster.check_logs)
            cleanup.callback(cluster.stop)
            cluster.start("--nodes", node_count, "--feeds", feed_count, *options)
            return cluster

        yield start
