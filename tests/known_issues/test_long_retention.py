"""Time ranges with more links than the nodes can index."""

import numpy as np
from harness.reference import HEADER
from known_issues.expected_failures import check_promise, expect_slow_failure

BATCH_SIZE = 2**20


@expect_slow_failure("a job keeps the index of its spilled links in memory")
def test_any_retained_range_is_answered(start_cluster):
    api = start_cluster("--set", "memory_limit=192MiB", node_count=1).api
    generator = np.random.default_rng(0)
    headers = np.zeros(BATCH_SIZE, HEADER)
    for sequence in range(0, 3 * 2**27, BATCH_SIZE):
        headers["source"], headers["destination"] = generator.integers(0, 2**32, (2, BATCH_SIZE))
        assert api.post_batch(0, sequence, headers).status == 200
    response = api.request("GET", "/v1/query?from=-1d")
    check_promise(response.status == 200, response.body)
