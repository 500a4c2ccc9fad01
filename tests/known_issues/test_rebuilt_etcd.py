"""State that only etcd has until a feed's next record."""

from harness.collection import query_whole_feed
from harness.processes import run_trafmat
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
