"""The extremes of batch sizes, counts and cluster shapes."""

import json

import numpy as np
from harness.processes import is_sanitizer_build, wait_until
from harness.reference import HEADER, check_answer, make_headers

WINDOW = 1 << 17
MAX_BATCH_SIZE = 1 << 22


def post_batches(api, batches):
    """Sends consecutive batches to feed 0, and yields each one's response and end."""
    sequences = np.cumsum([0, *map(len, batches)])
    for sequence, batch in zip(sequences, batches):
        yield api.post_batch(0, sequence, batch), sequence + len(batch)


def test_invalid_batches_at_window_boundaries_survive_a_restart(start_cluster):
    cluster = start_cluster(feed_count=2)
    invalid = make_headers(1, 5, invalid_share=1)
    valid = make_headers(2, 2 * WINDOW, invalid_share=0)
    batches = [invalid, valid[:WINDOW], invalid, valid[WINDOW:-1], invalid,
               np.concatenate([valid[-1:], invalid]), invalid]
    feeds = {0: np.concatenate(batches), 1: valid[:0]}
    for response, sequence_end in post_batches(cluster.api, batches):
        response.check_appended(sequence_end)
    targets = [f"/v1/query?feeds=0&level={level}&index={index}"
               for level, index in [(17, 0), (17, 1), (18, 0)]]
    bodies = [cluster.api.request("GET", target).body for target in targets]

    cluster.stop()
    cluster.start()
    assert all(response.json["duplicate"] for response, _ in post_batches(cluster.api, batches))
    for target, body in zip(targets, bodies):
        assert cluster.api.request("GET", target).body == body
        check_answer(json.loads(body), cluster.key, feeds)
    wait_until(lambda: cluster.api.query(level=27, index="open")["valid_packets"] == len(valid))
    for level in (17, 27):
        check_answer(cluster.api.query(level=level, index="open"), cluster.key, feeds)


def test_smallest_nodes_accept_the_largest_batch(start_cluster):
    cluster = start_cluster("--memory-limit", "192MiB")
    headers = np.zeros(MAX_BATCH_SIZE + 1, HEADER)
    for seed, field in enumerate(["source", "destination"]):
        headers[field] = np.random.default_rng(seed).integers(0, 2**32, len(headers))
    assert cluster.api.post_batch(0, 0, headers).status == 413
    cluster.api.post_batch(0, 0, headers[:-1]).check_appended(MAX_BATCH_SIZE)
    assert cluster.api.post_batch(0, 0, headers[:-1]).json == {
        "next_sequence": MAX_BATCH_SIZE, "duplicate": True}
    check_answer(cluster.api.query(level=17, index=31), cluster.key, {0: headers})
    assert cluster.api.query(level=22, index=0)["unique_links"] == MAX_BATCH_SIZE
    # Sanitizer builds have their own allocator and shadow memory.
    if not is_sanitizer_build():
        nodes = cluster.api.get_status()["nodes"]
        assert max(node["peak_resident_bytes"] for node in nodes) <= 192 << 20
