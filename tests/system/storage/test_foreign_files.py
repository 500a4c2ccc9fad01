"""Another program adds segment files to running nodes."""

from harness.processes import wait_until
from harness.reference import check_answer, make_headers
from harness.segment_files import FEED_LOG, crash_nodes, list_segments

HEADERS = make_headers(0, 6 << 17, invalid_share=0)


def test_repair_replaces_a_file_that_was_copied_to_a_running_node(start_cluster):
    cluster = start_cluster("--set", "segment_size=256KiB")
    cluster.api.send_headers(0, HEADERS)
    wait_until(lambda: cluster.api.get_status()["healthy"])
    crash_nodes(cluster)
    paths = [list_segments(node, FEED_LOG)[0] for node in cluster.nodes]
    contents = {path: path.read_bytes() for path in paths}
    for node, path in enumerate(paths):
        path.unlink()
        cluster.restart_node(node)
    wait_until(lambda: cluster.api.get_status()["feeds"][0].get("unavailable_segments"))

    for path, content in contents.items():
        path.write_bytes(content)
    cluster.kill_node(0)
    cluster.restart_node(0)

    wait_until(lambda: cluster.api.get_status()["healthy"])
    check_answer(cluster.api.query(level=17, index=0), cluster.key, {0: HEADERS})
