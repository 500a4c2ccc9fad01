import csv
import ipaddress
import json

import numpy as np
from harness.processes import run_trafmat, wait_until
from harness.reference import compute_links, make_headers, rank_addresses, select_cut


def describe_prefix(links, network, top):
    sources, destinations, packets = links
    description = {}
    for direction, degree, ranking, members, peers in [
        ("sent", "fan_out", "top_destinations", sources, destinations),
        ("received", "fan_in", "top_sources", destinations, sources),
    ]:
        selected = (members >= int(network[0])) & (members <= int(network[-1]))
        description |= {
            f"{direction}_packets": packets[selected].sum(),
            f"{direction}_links": selected.sum(),
            degree: len(np.unique(peers[selected])),
            ranking: rank_addresses(peers[selected], packets[selected], top),
        }
    return description


def test_addresses_and_prefixes_are_exact_in_every_kind_of_cut(start_cluster):
    cluster = start_cluster(feed_count=2)
    traffic = [make_headers(feed, 1_200_000) for feed in range(2)]
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers)
    wait_until(lambda: [1_200_000] * 2 == [
        window["sequence_end"] for window in cluster.api.query(level=27, index="open")["windows"]])

    for selector in [{"level": 17, "index": "1,4"}, {"level": 20, "index": 0},
                     {"level": 27, "index": "open"}]:
        cut = cluster.api.query(**selector)
        links = compute_links(cluster.key, select_cut(cut, traffic))
        feed_links = [compute_links(cluster.key, select_cut(cut | {"windows": [window]}, traffic))
                      for window in cut["windows"]]
        scanner, victim = (cut[name][0]["address"] for name in ("top_fan_out", "top_fan_in"))
        for address, top in [(scanner, 10), (victim, 10_000), (f"{scanner}/8", 10),
                             (f"{victim}/1", 100), ("0.0.0.0/0", 1), ("1.2.3.4", 10)]:
            answer = cluster.api.get_json("/v1/drill-down", address=address, top=top, **selector)
            network = ipaddress.ip_network(address, strict=False)
            assert answer["windows"] == cut["windows"]
            assert ipaddress.ip_network(answer["address"]) == network
            expected = describe_prefix(links, network, top)
            assert {name: answer[name] for name in expected} == expected
            assert [entry.pop("feed") for entry in answer["feeds"]] == [0, 1]
            for entry, own_links in zip(answer["feeds"], feed_links):
                expected = describe_prefix(own_links, network, 1)
                assert len(entry) == 4 and entry == {name: expected[name] for name in entry}

    for parameters, status in [("", 400), ("address=", 400),
                               ("address=1.2.3.4/33", 400), ("address=1.2.3.4&top=0", 400),
                               ("address=1.2.3.4&group=8", 400), ("address=1.2.3.4&index=99", 404)]:
        assert cluster.api.request("GET", f"/v1/drill-down?level=17&{parameters}").status == status


def test_heat_map_cells_are_exact(start_cluster):
    cluster = start_cluster(feed_count=2)
    traffic = [make_headers(feed, 1_100_000) for feed in range(2)]
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers)
    for level in (17, 20):
        cut = cluster.api.query(level=level, index=0)
        *addresses, packets = compute_links(cluster.key, select_cut(cut, traffic))
        for lengths in [(0, 0), (3, 0), (0, 28), (28, 28)]:
            networks = [ipaddress.ip_network((int(axis[packets.argmax()]), length), strict=False)
                        for axis, length in zip(addresses, lengths)]
            edges = [np.linspace(int(network[0]), int(network[-1]) + 1, 17) - 0.5
                     for network in networks]
            prefixes = dict(zip(("source", "destination"), map(str, networks)))
            answer = cluster.api.get_json(
                "/v1/heat-map", level=level, index=0, **(prefixes if any(lengths) else {}))
            assert answer == prefixes | {
                "state": "sealed", "level": level, "windows": cut["windows"],
                "skipped_by_reason": cut["skipped_by_reason"],
                "packets": np.histogram2d(*addresses, edges, weights=packets)[0].tolist(),
                "links": np.histogram2d(*addresses, edges)[0].tolist(),
            }
    assert cluster.api.request("GET", "/v1/heat-map?level=17&source=1.2.3.0/29").status == 400


def test_commands_print_drill_downs_history_and_windows_in_every_format(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.api.send_headers(0, make_headers(0, 280_000))
    expected = cluster.api.query(level=17, index=1)
    wait_until(lambda: cluster.api.request("GET", "/v1/query?level=17").json.get("windows")
               == expected["windows"])
    scanner = expected["top_fan_out"][0]

    def get_outputs(*arguments):
        table, document, rows = (
            run_trafmat(*arguments, "--level", 17, "--cluster", cluster.cluster_file,
                        "--format", name).stdout for name in ("table", "json", "csv"))
        return table, json.loads(document), list(csv.DictReader(rows.splitlines()))

    table, answer, rows = get_outputs("drill-down", scanner["address"])
    assert answer["fan_out"] == scanner["value"]
    assert answer["top_destinations"][0]["address"] in table
    assert [row["value"] for row in rows if row["metric"] == "fan_out"] == [str(scanner["value"])]

    table, history, rows = get_outputs("history")
    assert history["points"][-1]["unique_links"] == expected["unique_links"]
    assert (rows[-1]["top_fan_out"], int(rows[-1]["max_fan_out"])) == tuple(scanner.values())
    assert rows[-1]["feed_indexes"] == "0:1" and scanner["address"] in table

    table, listing, rows = get_outputs("windows", "--limit", 1)
    assert listing["feeds"][0]["windows"] == expected["windows"]
    window = expected["windows"][0]
    reasons = " ".join(f"{name}:{count}" for name, count in window["skipped_by_reason"].items())
    assert rows == [{name: str(value) for name, value in window.items()}
                    | {"skipped_by_reason": reasons}]
    assert expected["windows"][0]["time_end"] in table


def test_grouped_rankings_report_links_and_no_fan_in(start_cluster):
    cluster = start_cluster(node_count=1)
    headers = make_headers(1, 1 << 17, invalid_share=0)
    cluster.api.send_headers(0, headers)
    answer = cluster.api.query(level=17, index=0, group=8)
    sources, destinations, _ = compute_links(cluster.key, headers)
    for name, addresses in [("top_source_links", sources), ("top_destination_links", destinations)]:
        assert answer[name] == [entry | {"address": entry["address"] + "/8"}
                                for entry in rank_addresses(addresses >> 24 << 24, None, 10)]
    assert not {"top_fan_out", "top_fan_in"} & answer.keys()

    history = ["history", "--cluster", cluster.cluster_file, "--level", 17, "--group", 8]
    rows = wait_until(lambda: list(csv.DictReader(
        run_trafmat(*history, "--format", "csv").stdout.splitlines())))
    assert int(rows[0]["max_source_links"]) == answer["top_source_links"][0]["value"]
