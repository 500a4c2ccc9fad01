"""The order of the answers to at=now and index=latest while feeds run at different rates."""

from harness.api import Api
from harness.processes import wait_until
from harness.reference import make_headers


def test_latest_is_the_slowest_index_of_an_earlier_now_on_every_node(start_cluster):
    def list_indexes(api, selector):
        answer = api.request("GET", f"/v1/query?level=17&{selector}").json
        return [window["index"] for window in answer.get("windows", [])]

    cluster = start_cluster(feed_count=2)
    headers = make_headers(0, 4 << 17, invalid_share=0)
    window_counts = [0, 0]
    for new_counts in ([2, 1], [2, 3], [4, 3]):
        for feed, count in enumerate(new_counts):
            cluster.api.send_headers(feed, headers, window_counts[feed] << 17, count << 17)
        window_counts = new_counts
        indexes = [count - 1 for count in window_counts]
        wait_until(lambda: list_indexes(cluster.api, "at=now") == indexes)

        for address in cluster.api.addresses:
            api = Api([address])
            assert list_indexes(api, "index=latest") == [min(indexes)] * 2
            assert list_indexes(api, "index=latest&feeds=0") == indexes[:1]
            assert list_indexes(api, "at=now") == indexes
