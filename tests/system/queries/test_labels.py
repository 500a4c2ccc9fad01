import collections
import csv
import gzip
import ipaddress
import json

import numpy as np
import pytest
import trafmat
from harness.api import Api
from harness.collection import run_collect
from harness.processes import SOURCE_DIRECTORY, is_sanitizer_build, run_trafmat, wait_until
from harness.reference import make_headers, select_cut
from harness.volume import make_records

VOLUME_INPUTS = SOURCE_DIRECTORY.parent / "shared" / "volume-inputs"
PREFIXES = {"0.0.0.0/1": "Low", "0.0.0.0/32": 'Zero, "Inc."', "158.0.0.0/8": "Süd",
            "158.55.0.0/16": "Low", "192.0.0.0/3": "007", "255.255.255.255/32": "<b>Last</b>"}


def write_labels(path, prefixes):
    with path.open("w", newline="", encoding="utf-8-sig") as file:
        csv.writer(file, delimiter=";").writerows(
            [("Prefix", "Member"), *prefixes.items(), ("2001:db8::/32", "IPv6")])
    return path


def find_labels(addresses, prefixes):
    labels = np.full(len(addresses), "unmatched", object)
    for prefix in sorted(prefixes, key=lambda text: ipaddress.ip_network(text).prefixlen):
        network = ipaddress.ip_network(prefix)
        labels[(addresses >= int(network[0])) & (addresses <= int(network[-1]))] = prefixes[prefix]
    return labels


def count_pairs(headers, prefixes):
    """Returns the packets and the links of each pair of labels."""
    links, counts = np.unique(
        headers["source"].astype(np.uint64) << np.uint64(32) | headers["destination"],
        return_counts=True)
    pairs = list(zip(find_labels(links >> np.uint64(32), prefixes),
                     find_labels(links & np.uint64(2**32 - 1), prefixes)))
    packets = collections.Counter()
    for pair, count in zip(pairs, counts.tolist()):
        packets[pair] += count
    return packets, collections.Counter(pairs)


def rank_labels(counts, axis):
    totals = collections.Counter()
    for pair, count in counts.items():
        totals[pair[axis]] += count
    return [{"label": label, "value": value} for label, value in
            sorted(totals.items(), key=lambda item: (-item[1], item[0].encode()))]


def check_rankings(answer, headers, prefixes):
    packets, links = count_pairs(headers, prefixes)
    assert (answer["valid_packets"], answer["unique_links"]) == (packets.total(), links.total())
    for axis, name in enumerate(["source", "destination"]):
        assert answer[f"top_{name}s"] == rank_labels(packets, axis)
        assert answer[f"top_{name}_links"] == rank_labels(links, axis)


def set_labels(cluster, path):
    return run_trafmat("admin", "--cluster", cluster.cluster_file, "set-labels", "members", path)


def make_label_api(cluster):
    return Api(cluster.api.addresses, cluster.read_token("reveal"))


def test_rankings_and_matrix_are_exact_in_every_kind_of_cut(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=2)
    traffic = [make_headers(feed, 1_200_000) for feed in range(2)]
    for feed, headers in enumerate(traffic):
        cluster.api.send_headers(feed, headers)
    output = set_labels(cluster, write_labels(tmp_path / "members.csv", PREFIXES)).stdout
    assert output.split()[-5:] == ["6", "5", "1", "prefix=1", "label=2"]
    api = make_label_api(cluster)
    wait_until(lambda: len(api.query(level=27, index="open")["windows"]) == 2)

    for selector in [{"level": 17, "index": "1,4"}, {"level": 20, "index": 0},
                     {"level": 27, "index": "open"}, {"from": "-1h"}]:
        answer = api.query(group="members", **selector)
        check_rankings(answer, select_cut(answer, traffic), PREFIXES)
        for top in (2, 100):
            matrix = api.get_json("/v1/matrix", group="members", top=top, **selector)
            packets, links = count_pairs(select_cut(matrix, traffic), PREFIXES)
            labels = [[entry["label"] for entry in rank_labels(packets, axis)[:top]]
                      for axis in range(2)]
            assert [matrix["sources"], matrix["destinations"]] == labels
            expected = collections.defaultdict(lambda: np.zeros(2, int))
            for pair in packets:
                key = tuple(label if label in listed else None
                            for label, listed in zip(pair, labels))
                expected[key] += (packets[pair], links[pair])
            assert {(pair["source"], pair["destination"]): [pair["packets"], pair["links"]]
                    for pair in matrix["pairs"]} == {
                        key: totals.tolist() for key, totals in expected.items()}
            assert all(pair["bytes"] is None for pair in matrix["pairs"])

    selector = {"level": 20, "index": 0}
    source = api.query(**selector)["top_sources"][0]["address"]
    filtered = api.query(group="members", exclude_sources=source, **selector)
    headers = select_cut(filtered, traffic)
    check_rankings(filtered, headers[headers["source"] != 0], PREFIXES)

    options = ["--cluster", cluster.cluster_file, "--level", 20, "--index", 0, "--group", "members",
               "--token-file", cluster.directory / "tokens/reveal.token", "--format", "csv"]
    rows = list(csv.DictReader(run_trafmat("query", *options).stdout.splitlines()))
    assert [row["label"] for row in rows if row["metric"] == "top_sources"] == [
        entry["label"] for entry in api.query(group="members", **selector)["top_sources"]]
    rows = csv.DictReader(run_trafmat("matrix", *options).stdout.splitlines())
    assert sum(int(row["packets"]) for row in rows) == 2 << 20


def test_earlier_version_gives_the_same_bytes_after_a_change_and_a_restart(start_cluster, tmp_path):
    cluster = start_cluster()
    headers = make_headers(0, 200_000)
    cluster.api.send_headers(0, headers)
    path = write_labels(tmp_path / "members.csv", PREFIXES)
    set_labels(cluster, path)
    target = "/v1/query?level=17&index=0&group=members"
    first = make_label_api(cluster).request("GET", target)
    set_labels(cluster, path)
    assert make_label_api(cluster).request("GET", target).body == first.body

    later_prefixes = {"128.0.0.0/1": "High"}
    compressed_path = tmp_path / "members.csv.gz"
    compressed_path.write_bytes(gzip.compress(write_labels(path, later_prefixes).read_bytes()))
    set_labels(cluster, compressed_path)
    cluster.stop()
    cluster.start()
    cluster.kill_node(cluster.api.get_status()["labels"]["leader"] or 0)
    api = make_label_api(cluster)
    later = api.request("GET", target).json
    check_rankings(later, select_cut(later, [headers]), later_prefixes)
    version = first.json["label_version"]
    assert later["label_version"] != version
    assert api.request("GET", f"{target}&label_version={version}").body == first.body
    for unknown_version in ["0-" + "0" * 16, "99" + version]:
        assert api.request("GET", f"{target}&label_version={unknown_version}").status == 410
    assert api.request("GET", f"{target}&label_version=1").status == 400


def test_bytes_are_exact_or_refused_with_the_feeds_that_lack_them(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=2)
    records = make_records(0, 200_000, invalid_share=0)
    records.tofile(tmp_path / "input.hdrx")
    run_collect(cluster, tmp_path / "input.hdrx")
    cluster.api.send_headers(1, make_headers(1, 200_000))
    prefixes = {f"{first}.0.0.0/3": f"From {first}" for first in (0, 32, 128, 224)}
    path = write_labels(tmp_path / "members.csv", prefixes)
    set_labels(cluster, path)
    api = make_label_api(cluster)

    def sum_bytes(selected):
        totals = collections.Counter()
        for source, destination, length in zip(
                find_labels(selected["source"], prefixes),
                find_labels(selected["destination"], prefixes), selected["length"].tolist()):
            totals[source, destination] += length
        return totals

    selector = {"level": 17, "index": 0, "feeds": 0, "group": "members"}
    expected = sum_bytes(records[:1 << 17])
    answer = api.query(weight="bytes", **selector)
    assert answer["valid_bytes"] == expected.total()
    assert answer["top_sources"] == rank_labels(expected, 0)
    assert answer["top_destinations"] == rank_labels(expected, 1)
    assert {(pair["source"], pair["destination"]): pair["bytes"]
            for pair in api.get_json("/v1/matrix", **selector)["pairs"]} == expected
    response = api.request("GET", "/v1/query?level=17&index=0&group=members&weight=bytes")
    assert response.status == 400 and "feeds=1 have" in response.json["message"]
    answer = json.loads(run_trafmat("analyze", "--labels", path, "--weight=bytes", "--format=json",
                                    tmp_path / "input.hdrx").stdout)
    assert answer["top_sources"] == rank_labels(sum_bytes(records), 0)

    client = trafmat.Client.from_cluster_file(
        cluster.cluster_file, cluster.directory / "tokens/reveal.token")
    frame = trafmat.make_ranking_frame(
        client.query_labels("members", level=17, index=0, feeds=0, weight="bytes"))
    assert frame.loc["top_sources"].to_dict("records") == rank_labels(expected, 0)
    matrix = client.get_label_matrix("members", level=17, index=0, feeds=0, top=1)
    assert sum(pair["bytes"] for pair in matrix["pairs"]) == expected.total()


def test_sampled_cuts_have_the_fields_of_a_query_by_prefix(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    make_records(0, 40_000).tofile(tmp_path / "input.hdrx")
    run_collect(cluster, "--sampling-rate", 4, tmp_path / "input.hdrx", feed=0)
    run_collect(cluster, tmp_path / "input.hdrx", feed=1)
    set_labels(cluster, write_labels(tmp_path / "members.csv", PREFIXES))
    api = make_label_api(cluster)
    for feeds in ("0", "0,1"):
        by_label, by_prefix = (
            api.query(group=group, feeds=feeds, weight="bytes", **{"from": "-1h"})
            for group in ("members", 24))
        assert by_label.keys() == by_prefix.keys() | {"group", "label_version"}
        for name in ("valid_packets", "valid_bytes", "represented_packets", "represented_bytes",
                     "unique_links", "max_link_packets"):
            assert by_label.get(name) == by_prefix.get(name)
        assert bool(by_label["top_sources"]) == (feeds == "0") and by_label["top_source_links"]


def test_labels_need_a_role_and_a_valid_table(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.api.send_headers(0, make_headers(0, 200_000))
    response = cluster.api.request("PUT", "/v1/labels/members", b"10.0.0.0/8,A\n10.0.0.0/40,B\n")
    assert response.status == 400 and "line 2" in response.json["message"]
    assert cluster.api.get_json("/v1/labels") == {"label_tables": []}
    assert cluster.api.request("PUT", "/v1/labels/24", b"10.0.0.0/8,A\n").status == 400

    set_labels(cluster, write_labels(tmp_path / "members.csv", PREFIXES))
    operator = Api(cluster.api.addresses, cluster.read_token("operator"))
    tokens = {roles: operator.request("POST", f"/v1/credentials/user-{index}?roles={roles}").json[
        "token"] for index, roles in enumerate(["analyst", "analyst,labels"])}
    targets = [f"/v1/{path}?level=17&index=0&group=members" for path in ("query", "matrix")]
    for token, status in [(None, 403), (tokens["analyst"], 403), (tokens["analyst,labels"], 200)]:
        for target in targets:
            assert Api(cluster.api.addresses, token).request("GET", target).status == status

    run_trafmat("admin", "--cluster", cluster.cluster_file, "remove-labels", "members")
    assert make_label_api(cluster).request("GET", targets[0]).status == 400


def test_table_that_exceeds_the_memory_limit_is_refused(start_cluster):
    api = start_cluster("--set", "memory_limit=192MiB", node_count=1).api
    rows = [f"10.{index >> 16}.{index >> 8 & 255}.{index & 255},{index % 9}\n"
            for index in range(2_300_000)]
    response = api.request("PUT", "/v1/labels/members", "".join(rows))
    assert response.status == 413 and "memory_limit" in response.json["message"]
    assert api.request("PUT", "/v1/labels/members", "".join(rows[:2_000_000])).status == 200
    assert api.get_json("/v1/node")["peak_resident_bytes"] <= 192 << 20 or is_sanitizer_build()


def test_analyze_ranks_the_labels_of_a_file(tmp_path):
    headers = make_headers(0, 300_000)
    headers.tofile(tmp_path / "input.hdr")
    for options in [[], ["--real-addresses"]]:
        answer = json.loads(run_trafmat(
            "analyze", "--labels", write_labels(tmp_path / "members.csv", PREFIXES), *options,
            "--format", "json", tmp_path / "input.hdr").stdout)
        check_rankings(answer, headers[headers["status"] == 0], PREFIXES)


@pytest.mark.skipif(not VOLUME_INPUTS.exists(), reason="needs ../shared/volume-inputs")
@pytest.mark.parametrize("name", ["pfx2as", "iptoasn", "pyasn", "nested-prefixes", "spreadsheet"])
def test_sample_tables_give_at_most_the_totals_of_both_address_families(name):
    expected = json.loads((VOLUME_INPUTS / "expected.json").read_text())[f"table-{name}-a.pcap"]
    answer = json.loads(run_trafmat(
        "analyze", "--labels", VOLUME_INPUTS / expected["table"], "--format", "json",
        VOLUME_INPUTS / f"table-{name}-a.pcap").stdout)
    for axis in ("source", "destination"):
        ranking = answer[f"top_{axis}s"]
        assert len(ranking) >= 4
        assert sum(entry["value"] for entry in ranking) == expected["ipv4_packets"]
        for entry in ranking:
            assert entry["value"] <= expected[f"packets_by_{axis}_group"][entry["label"]]
