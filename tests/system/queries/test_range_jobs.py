"""Time ranges that exceed the nodes' memory run as jobs."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import trafmat
from harness.api import Api
from harness.processes import run_trafmat, wait_until
from harness.reference import compute_links, compute_metrics, make_headers
from harness.volume import anonymize_records, compute_byte_metrics, make_records, post_records
from python_client.test_openapi import OPERATIONS, check_response

ASYNC = {"Prefer": "respond-async"}
# A range is a job from 64 million packets per node, and each 2^20 packets are a step.
OPTIONS = ("--memory-limit", "192MiB")
BATCHES = [make_headers(seed, 500_009, invalid_share=0) for seed in range(4)]


def send_batches(cluster, repetition_count):
    """Feed 0 gets three of BATCHES and feed 1 the last, each `repetition_count` times."""
    for index in range(3 * repetition_count):
        assert cluster.api.post_batch(0, index * len(BATCHES[0]), BATCHES[index % 3]).status == 200
    for index in range(repetition_count):
        assert cluster.api.post_batch(1, index * len(BATCHES[3]), BATCHES[3]).status == 200


def check_metrics(answer, key, repetition_count):
    expected = compute_metrics(key, np.concatenate(BATCHES))
    for name in ("valid_packets", "max_link_packets"):
        expected[name] *= repetition_count
    for entry in expected["top_sources"] + expected["top_destinations"]:
        entry["value"] *= repetition_count
    assert {name: answer[name] for name in expected} == expected


def read_gauge(api, name):
    text = api.request("GET", "/metrics").body.decode()
    return float(re.search(rf"^trafmat_{name}\S* (\S+)$", text, re.MULTILINE)[1])


def test_every_interface_answers_a_range_that_exceeds_the_memory(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=1, feed_count=3)
    send_batches(cluster, 40)
    with ThreadPoolExecutor() as executor:  # The gauge returns to 0 once the job has ended.
        spill = executor.submit(
            wait_until, lambda: read_gauge(cluster.api, "range_job_spilled_bytes") > 0)
        # A client that does not ask for 202 never gets it.
        answer = cluster.api.query(**{"from": "-1h"}, metrics="all")
    assert spill.result()
    check_metrics(answer, cluster.key, 40)

    client = trafmat.Client.from_cluster_file(cluster.cluster_file)
    links = client.read_links(start="-1h")
    sources, destinations, packets = compute_links(cluster.key, np.concatenate(BATCHES))
    assert np.array_equal([links.sources, links.destinations, links.packets],
                          [sources, destinations, packets * 40])
    scanner = answer["top_fan_out"][0]
    assert client.get_drill_down(scanner["address"], start="-1h")["fan_out"] == scanner["value"]
    assert np.sum(client.get_heat_map(start="-1h")["links"]) == answer["unique_links"]
    wait_until(lambda: read_gauge(cluster.api, "range_jobs") == 0)
    wait_until(lambda: read_gauge(cluster.api, "range_job_spilled_bytes") == 0)


def test_long_range_is_ranked_by_bytes(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=1)
    records = np.tile(make_records(0, 5_003, invalid_share=0), 100)
    for index in range(140):
        assert post_records(cluster.api, 0, index * len(records), records).status == 200
    response = cluster.api.request("GET", "/v1/query?from=-1h&weight=bytes", headers=ASYNC)
    location = response.headers["Location"]
    while response.status == 202:
        response = cluster.api.request("GET", location)
    expected = compute_byte_metrics(anonymize_records(cluster.key, records))
    expected["valid_bytes"] *= np.uint64(140)
    for entry in expected["top_sources"] + expected["top_destinations"]:
        entry["value"] *= 140
    assert {name: response.json[name] for name in expected} == expected


def test_finished_job_counts_until_it_is_polled(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=1)
    headers = np.tile(make_headers(0, 1024, invalid_share=0), 1024)
    for index in range(65):
        assert cluster.api.post_batch(0, index * len(headers), headers).status == 200

    def start_job():
        return cluster.api.request_once("GET", "/v1/query?from=-1h", headers=ASYNC)

    locations = [cluster.api.request("GET", "/v1/query?from=-1h", headers=ASYNC).headers["Location"]
                 for _ in range(4)]
    wait_until(lambda: read_gauge(cluster.api, "range_jobs") == 0)
    assert start_job().status == 429
    assert cluster.api.request("GET", locations[0]).status == 200
    wait_until(lambda: start_job().status == 202)


def test_job_reports_progress_can_be_cancelled_and_survives_a_node(start_cluster):
    cluster = start_cluster(*OPTIONS, feed_count=2)
    send_batches(cluster, 102)
    address = cluster.nodes[0]["http_address"]
    api = Api([address])

    def start_job():
        response = api.request("GET", "/v1/query?from=-1h&metrics=all", headers=ASYNC)
        assert response.status == 202, response.body
        check_response(OPERATIONS["queryCut"], response)
        assert response.json["loaded_packets"] <= response.json["valid_packets"] == 408 * 500_009
        return response.headers["Location"]

    location = start_job()
    stranger = Api([address], cluster.read_token("operator"))
    assert stranger.request("GET", location).status == 404
    response = api.request("DELETE", location)
    assert response.status == 200
    check_response(OPERATIONS["cancelJob"], response)
    assert api.request("GET", location).status == 404
    wait_until(lambda: read_gauge(api, "range_jobs") == 0)

    owner, successor = Api([address], "ab" * 24), Api([address], "cd" * 24)
    assert stranger.request("POST", "/v1/credentials/ana?roles=analyst", "ab" * 24).status == 200
    location = owner.request("GET", "/v1/query?from=-1h&metrics=all", headers=ASYNC).headers[
        "Location"]
    assert stranger.request("DELETE", "/v1/credentials/ana").status == 200
    assert stranger.request("POST", "/v1/credentials/ana?roles=analyst", "cd" * 24).status == 200
    assert successor.request("GET", location).status == 404
    wait_until(lambda: read_gauge(api, "range_jobs") == 0)

    def interrupt_query(loaded_packet_count, packet_count):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        trafmat.Client(f"http://{address}", progress=interrupt_query).query_cut(start="-1h")
    wait_until(lambda: read_gauge(api, "range_jobs") == 0)

    location = start_job()
    cluster.kill_node(2)
    while (response := api.request("GET", location)).status == 202:
        check_response(OPERATIONS["pollJob"], response)
    assert response.status == 200, response.body
    check_response(OPERATIONS["pollJob"], response)
    check_metrics(response.json, cluster.key, 102)

    options = ["query", "--cluster", cluster.cluster_file, "--from=-1h"]
    output = run_trafmat(*options, "--metrics", "all", "--format", "json").stdout
    check_metrics(json.loads(output), cluster.key, 102)
