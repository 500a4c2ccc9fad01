"""How much a crash loses of a collector with a spool. The result depends on the host's speed."""

import time

import pytest
from harness.collection import open_collector, write_input
from harness.streams import deliver_spool, make_capture, start_seconds  # noqa: F401
from known_issues.expected_failures import RUNS_SLOW_TESTS


@pytest.mark.skipif(not RUNS_SLOW_TESTS, reason="needs TRAFMAT_SLOW_TESTS=1")
@pytest.mark.parametrize("has_session", [False, True])
def test_crash_in_an_outage_loses_at_most_750_milliseconds(
        start_cluster, tmp_path, start_seconds, has_session):  # noqa: F811
    cluster = start_cluster(node_count=1)
    if not has_session:
        cluster.kill_node(0)
    with open_collector(cluster, "--spool-dir", tmp_path / "spool", "-",
                        first_message=b"collecting" if has_session else None) as collector:
        if has_session:
            cluster.kill_node(0)
        write_input(collector, make_capture(start_seconds, 100))
        time.sleep(0.9)  # Includes the collector's start and the file's synchronization.
    cluster.restart_node(0)

    assert deliver_spool(cluster, tmp_path / "spool")["recovered_packets"] == 100
