"""Clients that have seen more than a restored backup has."""

import shutil

from harness.processes import wait_until
from harness.reference import make_headers
from known_issues.expected_failures import check_promise, expect_failure


def send_windows(api, seed, window_count):
    api.send_headers(0, make_headers(seed, window_count << 17, invalid_share=0), batch_size=2**17)
    return wait_until(lambda: (cursor := api.get_json("/v1/follow", level=17)["cursor"])
                      .split(":")[1] == str(window_count) and cursor)


@expect_failure("a restored backup of all hosts looks like a restart")
def test_cursor_from_after_a_restored_backup_skips_no_window(start_cluster, tmp_path_factory):
    cluster = start_cluster(node_count=1)
    cluster.stop()
    backup_directory = tmp_path_factory.mktemp("backup") / "cluster"
    shutil.copytree(cluster.directory, backup_directory)
    cluster.start()
    cursor = send_windows(cluster.api, 0, 1)
    cluster.stop()
    shutil.rmtree(cluster.directory)
    shutil.move(backup_directory, cluster.directory)
    cluster.start()
    send_windows(cluster.api, 1, 2)

    response = cluster.api.request("GET", f"/v1/follow?level=17&cursor={cursor}")
    check_promise(response.status == 410, response.json)
