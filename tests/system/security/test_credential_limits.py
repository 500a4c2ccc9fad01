"""The largest credential table fits into etcd."""

import itertools

from harness.api import Api


def test_addition_beyond_the_size_limit_is_refused_and_a_removal_succeeds(start_cluster):
    cluster = start_cluster(node_count=1)
    operator = Api(cluster.api.addresses, cluster.read_token("operator"))
    feeds = ",".join(map(str, range(0, 1024, 2)))

    for index in itertools.count():
        target = f"/v1/credentials/c{index}?feeds={feeds}"
        response = operator.request("POST", target, f"{index:048}")
        if response.status != 200:
            break

    assert response.status == 413 and index == (2**20 - 2 * 220) // (220 + len(feeds))
    assert operator.request("DELETE", "/v1/credentials/c0").status == 200
    assert operator.request("POST", f"/v1/credentials/c0?feeds={feeds}").status == 200
