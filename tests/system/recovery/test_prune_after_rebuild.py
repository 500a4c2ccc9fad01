"""`backup --prune` after a rebuild of etcd that has lost the end of a feed's log."""

from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from harness.segment_files import FEED_LOG, list_segments
from system.recovery.test_backup import run_backup
from system.recovery.test_recover import delete_etcd

WINDOW_SIZE = 2**17


def test_prune_keeps_the_only_copy_of_an_end_that_a_rebuild_has_lost(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    backup = tmp_path / "backup"
    headers, later_headers = (make_headers(seed, 2 * WINDOW_SIZE, invalid_share=0)
                              for seed in range(2))
    cluster.api.send_headers(0, headers, end=WINDOW_SIZE)
    cluster.stop()
    kept_paths = set(list_segments(cluster.nodes[0], FEED_LOG))
    cluster.start()
    cluster.api.send_headers(0, headers, WINDOW_SIZE)
    run_backup(cluster, backup)
    feed_files = list(backup.glob("logs/0/*.records"))
    assert feed_files
    delete_etcd(cluster)
    for path in set(list_segments(cluster.nodes[0], FEED_LOG)) - kept_paths:
        path.unlink()
    run_trafmat("recover", "--data-dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    cluster.api.send_headers(0, later_headers, WINDOW_SIZE)
    wait_until(lambda: cluster.api.get_status()["healthy"])

    result = run_backup(cluster, backup, "--prune")

    assert all(path.exists() for path in feed_files), result.stderr
