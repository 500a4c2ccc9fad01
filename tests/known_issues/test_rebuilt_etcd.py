"""What a rebuild of etcd does not recover."""

import shutil

from harness.collection import query_whole_feed
from harness.processes import run_trafmat, wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_failure
from system.collector_streams.test_idle_pipes import collect_idle_pipe
from system.recovery.test_recover import delete_etcd


@expect_failure("only etcd has the close of a stream that no record has followed")
def test_close_of_an_idle_pipe_survives_a_rebuild_of_etcd(start_cluster):
    cluster = start_cluster(node_count=1)
    collect_idle_pipe(cluster, range(1000), 1000)
    delete_etcd(cluster)
    run_trafmat("recover", "--data-dir", cluster.directory)
    cluster.start()

    cluster.api.post_batch(0, 1000, make_headers(0, 10, invalid_share=0)).check_appended(1010)

    answer = query_whole_feed(cluster, 1010)
    check_promise(not answer.get("unknown_losses"), answer["windows"])


@expect_failure("recover counts missing nodes, not zones")
def test_rebuild_of_etcd_tolerates_the_loss_of_one_zone(start_cluster):
    cluster = start_cluster("--zones", 3, node_count=4)
    cluster.api.send_headers(0, make_headers(0, 1000))
    wait_until(lambda: (status := cluster.api.get_status())["healthy"]
               and status["fault_tolerance"]["zones"] == 1)
    delete_etcd(cluster)
    for node in cluster.nodes[::3]:  # The first zone.
        shutil.rmtree(node["data_directory"])

    result = run_trafmat("recover", "--data-dir", cluster.directory, check=False)

    check_promise("only 2 of 4 nodes supplied" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
