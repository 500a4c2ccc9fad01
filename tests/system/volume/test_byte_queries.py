"""Rankings by bytes, and the services of a drill-down."""

import numpy as np
from harness.collection import run_collect
from harness.processes import run_trafmat, wait_until
from harness.reference import check_answer, rank_addresses, select_cut
from harness.volume import (
    LACKS_SERVICE, anonymize_records, check_byte_answer, check_drill_down, compute_byte_metrics,
    convert_to_headers, make_records, post_records, select_prefix, send_records)

MAX_LENGTH = 2**24 - 1


def wait_for_open_cut(cluster, traffic):
    wait_until(lambda: [len(records) for records in traffic] == [
        window["sequence_end"] for window in cluster.api.query(level=27, index="open")["windows"]])


def test_every_kind_of_cut_is_exact_beyond_32_bits(start_cluster):
    cluster = start_cluster(feed_count=2)
    traffic = [make_records(0, 1_200_000), make_records(1, 1_200_000, MAX_LENGTH)]
    for feed, records in enumerate(traffic):
        send_records(cluster.api, feed, records)
    wait_for_open_cut(cluster, traffic)

    for selector, top in [({"level": 17, "index": "1,8"}, 10_000), ({"level": 20, "index": 0}, 100),
                          ({"level": 27, "index": "open"}, 10)]:
        answer = cluster.api.query(weight="bytes", top=top, **selector)
        check_byte_answer(answer, cluster.key, traffic, top)
        assert answer["top_sources"][0]["value"] > 2**32
        by_packets = cluster.api.query(**selector)
        assert "valid_bytes" not in by_packets
        victim = by_packets["top_fan_in"][0]["address"]
        for parameters in [{"address": victim}, {"address": f"{victim}/2", "weight": "bytes"}]:
            drill_down = cluster.api.get_json("/v1/drill-down", **parameters, **selector)
            check_drill_down(drill_down, cluster.key, traffic)

    answer = cluster.api.query(level=17, index=2, weight="bytes", sources="64.0.0.0/2",
                               exclude_destinations="0.0.0.0/1")
    records = anonymize_records(cluster.key, select_cut(answer, traffic))
    expected = compute_byte_metrics(
        select_prefix(select_prefix(records, "source", "64.0.0.0/2"), "destination", "128.0.0.0/1"))
    assert {name: answer[name] for name in expected} == expected
    grouped = cluster.api.query(level=17, index=2, weight="bytes", group=8)["top_sources"]
    assert grouped == [entry | {"address": entry["address"] + "/8"} for entry in
                       rank_addresses(records["source"] & 0xFF000000, records["length"], 10)]

    options = ("--cluster", cluster.cluster_file, "--level=17", "--index=2", "--weight=bytes")
    assert f"valid_bytes,,,{records['length'].sum(dtype=np.uint64)}" in run_trafmat(
        "query", *options, "--format=csv").stdout
    table = run_trafmat("drill-down", *options, "0.0.0.0/0").stdout
    assert ["UDP", "53", "32768-65535"] in [line.split()[:3] for line in table.splitlines()]
    assert ",17/53/32768-65535," in run_trafmat(
        "drill-down", *options, "--format=csv", "0.0.0.0/0").stdout


def test_flood_of_equal_sources_is_ranked_exactly(start_cluster):
    cluster = start_cluster("--memory-limit", "192MiB")
    records = make_records(0, 2**18, invalid_share=0)
    records["source"] = np.arange(len(records)) * 4093
    records["source_port"] = np.arange(len(records)) % 32768
    records[["flags", "protocol", "destination_port", "length"]] = (0, 17, 80, 64)
    send_records(cluster.api, 0, records)
    check_byte_answer(cluster.api.query(level=18, index=0, weight="bytes"), cluster.key, [records])
    check_drill_down(cluster.api.get_json("/v1/drill-down", level=18, index=0, address="0.0.0.0/0"),
                     cluster.key, [records])


def test_cut_that_lacks_details_is_refused_and_names_the_feeds(start_cluster):
    cluster = start_cluster(feed_count=4)
    traffic = [make_records(feed, 2**18, invalid_share=0) for feed in range(4)]
    traffic[2]["flags"][-1] = LACKS_SERVICE
    send_records(cluster.api, 0, traffic[0])
    cluster.api.send_headers(1, convert_to_headers(traffic[1]), end=1)
    send_records(cluster.api, 1, traffic[1], begin=1)
    send_records(cluster.api, 2, traffic[2])
    cluster.api.send_headers(3, convert_to_headers(traffic[3]))

    def get_refusal(target):
        response = cluster.api.request("GET", target)
        assert response.status == 400, response.body
        return response.json["message"]

    assert "feeds=1,3 have packets without lengths" in get_refusal(
        "/v1/query?level=18&index=0&weight=bytes")
    drill_down = "/v1/drill-down?level=17&index=1&address=1.2.3.4"
    assert "feeds=3 have packets without lengths" in get_refusal(f"{drill_down}&weight=bytes")
    assert "feeds=2,3 have packets without protocols" in get_refusal(f"{drill_down}&services=true")
    check_answer(cluster.api.query(level=18, index=0), cluster.key, traffic)
    check_byte_answer(cluster.api.query(level=17, index=1, feeds="0-2", weight="bytes"),
                      cluster.key, traffic)
    for parameters, fields in [("feeds=0,1", {"sent_bytes", "top_services"}),
                               ("feeds=0-2", {"sent_bytes"}), ("feeds=all", set()),
                               ("feeds=0&services=false", set())]:
        answer = cluster.api.request("GET", f"{drill_down}&{parameters}").json
        assert answer.keys() & {"sent_bytes", "top_services", "error"} == fields
    for parameter in ("weight=bits", "services=1"):
        assert "must be" in get_refusal(f"{drill_down}&{parameter}")


def test_batch_rules_cover_the_details(start_cluster):
    api = start_cluster(node_count=1).api
    records = make_records(0, 900)
    post_records(api, 0, 0, records).check_appended(900)
    assert post_records(api, 0, 0, records).json["duplicate"] is True
    for name, value, status in [("length", 9000, 409), ("protocol", 50, 409), ("version", 0, 400),
                                ("flags", 4, 400), ("length", 0, 400), ("length", 2**24, 400)]:
        changed = records.copy()
        changed[name][899] = value
        response = post_records(api, 0, 0, changed)
        assert response.status == status, response.body
        assert status == 409 or "index=899" in response.json["message"]
    assert api.post_batch(0, 0, convert_to_headers(records)).status == 409
    assert "hdrx" in api.post_batch(0, 900, records).json["message"]
    assert post_records(api, 0, 900, records.view("u1")[:-1]).status == 400
    # The size of a node's own form of a batch with details.
    assert api.post_batch(0, 900, np.zeros(19, "u1")).status == 400


def test_parts_merges_spills_and_rebuilds_keep_the_volume(start_cluster, tmp_path):
    cluster = start_cluster("--memory-limit", "192MiB", node_count=5, feed_count=2)
    traffic = [make_records(0, 2**22 + 200_000), make_records(1, 300_000)]
    traffic[0]["destination"][::2] = np.arange(len(traffic[0]) // 2) * 977
    for feed, records in enumerate(traffic):
        records.tofile(tmp_path / f"{feed}.hdrx")
        run_collect(cluster, tmp_path / f"{feed}.hdrx", feed=feed)
    wait_for_open_cut(cluster, traffic)

    def get_answers():
        open_answer = cluster.api.query(weight="bytes", level=27, index="open")
        return [open_answer | {"silent_feeds": None},
                cluster.api.query(weight="bytes", level=18, index=5, feeds=0),
                cluster.api.get_json("/v1/drill-down", level=20, index=2, feeds=0,
                                     address="0.0.0.0/1")]

    answers = get_answers()
    for answer in answers[:2]:
        check_byte_answer(answer, cluster.key, traffic)
    check_drill_down(answers[2], cluster.key, traffic)
    cluster.kill_node(1)
    assert get_answers() == answers
    for node_id in (0, 2, 3, 4):
        cluster.kill_node(node_id)
    for node_id in range(5):
        cluster.restart_node(node_id)
    assert get_answers() == answers
