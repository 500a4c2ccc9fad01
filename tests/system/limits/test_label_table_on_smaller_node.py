"""A label table that was set before the cluster had a small node."""

import re
from pathlib import Path

from harness.api import Api
from harness.processes import is_sanitizer_build, wait_until
from harness.reference import make_headers

SMALL_LIMIT_MIB = 192
LONG_LABEL_COUNT = 250_000
QUERY_TARGET = "/v1/query?level=22&index=0&group=networks"


def set_table_and_shrink_node(start_cluster, row_count, stride=1, label_size=200):
    """Returns the APIs of the small and the large node, with a token for label queries."""
    cluster = start_cluster("--memory-limit", "2GiB", node_count=2, feed_count=1)
    rows = "".join(f"{1 + (network >> 16)}.{network >> 8 & 255}.{network & 255}.0/24,"
                   f"{str(index).zfill(label_size) if index < LONG_LABEL_COUNT else index % 1000}\n"
                   for index, network in enumerate(range(0, stride * row_count, stride)))
    assert cluster.api.request("PUT", "/v1/labels/networks", rows).status == 200
    cluster.api.send_headers(0, make_headers(0, 1 << 22, invalid_share=0))
    cluster.kill_node(0)
    config_path = Path(cluster.nodes[0]["config_path"])
    config_path.write_text(re.sub(r"memory_limit = .*", f'memory_limit = "{SMALL_LIMIT_MIB}MiB"',
                                  config_path.read_text()))
    cluster.restart_node(0)
    wait_until(lambda: (status := cluster.api.get_status())["healthy"]
               and status["nodes"][0].get("tiles", 0) > 0)
    return [Api([node["http_address"]], cluster.read_token("reveal")) for node in cluster.nodes]


def test_smaller_node_refuses_an_earlier_table_that_exceeds_its_memory(start_cluster):
    small_node, large_node = set_table_and_shrink_node(
        start_cluster, 3_000_000, stride=2, label_size=40)

    # The large node answers if it can evaluate all shards.
    response = large_node.request("GET", QUERY_TARGET)
    assert response.status == 413 or response.json["valid_packets"] == 1 << 22
    response = small_node.request("GET", QUERY_TARGET)

    peak_bytes = small_node.get_json("/v1/node")["peak_resident_bytes"]
    assert peak_bytes >> 20 <= SMALL_LIMIT_MIB or is_sanitizer_build()
    assert response.status == 413 and "too much for node=0" in response.json["message"]
