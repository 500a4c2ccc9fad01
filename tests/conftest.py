import contextlib
import os
import shutil

import pytest
from harness.cluster import Cluster


@pytest.fixture(autouse=True)
def check_sanitizer_reports(tmp_path_factory, monkeypatch):
    """Fails the test if any descendant process wrote a sanitizer report.

    Tests kill processes, expect them to fail and delete their logs, so neither exit codes nor
    standard error show every report.
    """
    report_directory = tmp_path_factory.mktemp("sanitizer")
    for name in ["ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"]:
        monkeypatch.setenv(name, f"{os.environ.get(name, '')} log_path='{report_directory}/report'")
    yield
    if reports := [path.read_text(errors="replace") for path in report_directory.iterdir()]:
        pytest.fail("\n".join(reports), pytrace=False)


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
