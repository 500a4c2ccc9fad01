"""All services of a link are in one tile."""

import numpy as np
from harness.processes import wait_until
from harness.volume import make_records, post_records
from known_issues.expected_failures import check_promise, expect_failure


@expect_failure("the owner of a link's tile holds all of its services")
def test_services_of_one_link_are_spread_over_the_nodes(start_cluster):
    cluster = start_cluster()
    batch = make_records(0, 2**19, invalid_share=0)
    for name, value in {"source": 1, "destination": 2, "protocol": 17, "flags": 0}.items():
        batch[name] = value
    for sequence in range(0, 2**20, len(batch)):
        batch["source_port"], batch["destination_port"] = np.divmod(
            np.arange(sequence, sequence + len(batch)), 2**15)
        assert post_records(cluster.api, 0, sequence, batch).status == 200

    def read_tile_bytes():
        return [node["tile_memory_bytes"] for node in cluster.api.get_status()["nodes"]]

    wait_until(lambda: sum(read_tile_bytes()) > 2**20)
    tile_bytes = read_tile_bytes()
    check_promise(max(tile_bytes) < 10 * min(tile_bytes), f"{tile_bytes=}")
