"""A collector through outages and restarts: its buffer, its spool, its loss and its sampling."""

import csv
import json
import re
import signal
import socket
import subprocess
import time

import numpy as np
import pytest
from harness.processes import (
    BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat, suspend_process, wait_until)
from harness.reference import HEADER, anonymize_addresses, check_answer, make_headers
from harness.reports import wait_for_report
from harness.sflow import SflowAgent, duplicate_udp_socket, find_free_udp_port, get_queued_bytes

WINDOW_SIZE = 1 << 17
QUALITY_FIELDS = ["lost_packets", "unknown_losses", "sampling_rate"]


class Collector:
    """`collect` on a UDP socket."""

    def __init__(self, cluster, options, feed, log_path, port):
        self.port = port or find_free_udp_port()
        self.log_path = log_path
        with open(log_path, "wb") as log:
            self.process = subprocess.Popen(
                [BINARY, "collect", "--cluster", cluster.cluster_file, "--feed", str(feed),
                 "--format", "json", *options, f"udp://:{self.port}"],
                stdout=subprocess.PIPE, stderr=log)
        wait_until(lambda: get_queued_bytes(self.port) is not None)

    def wait_for_session(self):
        wait_until(lambda: "collecting" in self.log_path.read_text())
        return self

    def stop(self, expected_status=0):
        """Returns the report, or the messages after a failure."""
        self.process.terminate()
        output, _ = self.process.communicate(timeout=TIMEOUT_SECONDS)
        assert self.process.returncode == expected_status, self.log_path.read_text()
        return json.loads(output) if expected_status == 0 else self.log_path.read_text()


@pytest.fixture
def start_collector(tmp_path):
    collectors = []

    def start(cluster, *options, feed=0, port=None):
        log_path = tmp_path / f"collector-{len(collectors)}.log"
        collectors.append(Collector(cluster, options, feed, log_path, port))
        return collectors[-1]

    yield start
    for collector in collectors:
        collector.process.kill()
        collector.process.communicate()


def make_valid_headers(seed, count):
    return make_headers(seed, count, invalid_share=0)


def make_link_headers(source, count):
    return np.array([(source, 9, 0)] * count, HEADER)


def get_feed(cluster, feed=0):
    return cluster.api.get_status()["feeds"][feed]


def wait_for_total(cluster, count, feed=0):
    """Returns the feed's status once its valid and lost packets add up to `count`."""
    def get_complete_status():
        status = get_feed(cluster, feed)
        total = status.get("valid_packets", 0) + status.get("lost_packets", 0)
        assert total <= count
        return status if total == count else None

    return wait_until(get_complete_status)


def query_all_packets(cluster, feeds="0"):
    """Returns the open level-27 window once it has everything that the feeds have committed."""
    ends = [get_feed(cluster, int(feed))["next_sequence"] for feed in feeds.split(",")]

    def get_answer():
        answer = cluster.api.query(level=27, index="open", feeds=feeds)
        return answer if [window["sequence_end"] for window in answer["windows"]] == ends else None

    return wait_until(get_answer)


def select_quality(values):
    return [values[name] for name in QUALITY_FIELDS]


def test_loss_during_an_outage_is_stated_everywhere(start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    collector = start_collector(cluster, "--buffer-size", "64KiB").wait_for_session()
    agent = SflowAgent(1000)
    agent.send_headers(collector.port, make_valid_headers(1, WINDOW_SIZE + 10))
    first_count = wait_for_total(cluster, agent.sample_count)["lost_packets"]

    cluster.kill_node(0)
    agent.send_headers(collector.port, make_valid_headers(2, 100_000))
    cluster.restart_node(0)
    # No packet follows the loss, and the collector keeps running.
    status = wait_for_total(cluster, agent.sample_count)
    assert status["lost_packets"] > first_count
    agent.send_headers(collector.port, make_valid_headers(3, 2 * WINDOW_SIZE))
    status = wait_for_total(cluster, agent.sample_count)
    expected = [status["lost_packets"], 0, 1000]
    assert select_quality(status) == expected
    assert collector.stop()["lost_packets"] == status["lost_packets"]

    answer = query_all_packets(cluster)
    assert select_quality(answer) == select_quality(answer["windows"][0]) == expected
    assert select_quality(cluster.api.query(**{"from": "-1h", "to": "now"})) == expected
    sealed = cluster.api.get_json("/v1/windows", level=17)["feeds"][0]["windows"]
    last = wait_until(lambda: cluster.api.query(level=17, index="open"))["windows"][0]
    assert sum(window["lost_packets"] for window in [*sealed, last]) == status["lost_packets"]
    lossy = max(sealed, key=lambda window: window["lost_packets"])
    cut = {"level": 17, "index": lossy["index"]}
    for path, parameters in [("query", {}), ("drill-down", {"address": "1.2.3.4"}),
                             ("heat-map", {}), ("export", {"format": "json"})]:
        assert cluster.api.get_json(f"/v1/{path}", **cut, **parameters)["windows"] == [lossy]
    for command in [["query", "--index", lossy["index"]], ["windows"]]:
        for output_format in ["table", "csv"]:
            output = run_trafmat(*command, "--cluster", cluster.cluster_file, "--level", 17,
                                 "--format", output_format).stdout
            assert "lost_packets" in output and str(lossy["lost_packets"]) in output
    messages = run_trafmat("export", "--cluster", cluster.cluster_file, "--level", 17, "--index",
                           lossy["index"], "--format", "csv").stderr
    assert f"lost_packets: {lossy['lost_packets']}\n" in messages
    assert "sampling_rate: 1000\n" in messages
    metrics = cluster.api.request("GET", "/metrics").body.decode()
    assert float(re.search(r'feed_lost_packets\{feed="0"\} (\S+)', metrics)[1]) == expected[0]

    target = f"/v1/query?level=17&index={lossy['index']}"
    body = cluster.api.request("GET", target).body
    cluster.kill_node(0)
    cluster.restart_node(0)
    assert cluster.api.request("GET", target).body == body


def test_restart_of_a_live_collector_is_unobserved_time_everywhere(start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    agent = SflowAgent(1)
    collector = start_collector(cluster).wait_for_session()
    agent.send_headers(collector.port, make_valid_headers(1, WINDOW_SIZE + 10))
    assert wait_for_total(cluster, agent.sample_count)["unobserved_seconds"] == 0
    stop_time = time.time()
    agent.send_headers(collector.port, make_valid_headers(2, 10))
    collector.stop()
    time.sleep(1)
    collector = start_collector(cluster).wait_for_session()
    agent.send_headers(collector.port, make_valid_headers(3, 2 * WINDOW_SIZE))
    status = wait_for_total(cluster, agent.sample_count)
    seconds = status["unobserved_seconds"]
    assert select_quality(status) == [0, 0, 1] and 1 <= seconds <= time.time() - stop_time

    cluster.kill_node(0)
    cluster.restart_node(0)
    windows = cluster.api.get_json("/v1/windows", level=17)["feeds"][0]["windows"]
    assert [window["unobserved_seconds"] for window in windows] == [0, seconds, 0]
    assert "unobserved_seconds" not in cluster.api.query(level=17, index=0)
    assert query_all_packets(cluster)["unobserved_seconds"] == seconds
    assert cluster.api.query(**{"from": "-1h", "to": "now"})["unobserved_seconds"] == seconds
    for path, parameters in [("query", {}), ("drill-down", {"address": "1.2.3.4"}),
                             ("heat-map", {}), ("export", {"format": "json"})]:
        answer = cluster.api.get_json(f"/v1/{path}", level=17, index=1, **parameters)
        assert (answer["unobserved_seconds"], answer["windows"]) == (seconds, [windows[1]])
    point = cluster.api.get_json("/v1/history", level=18)["points"][-1]
    assert point["unobserved_seconds"] == seconds
    report = wait_for_report(cluster.api, cluster.api.get_status()["feeds"][0]["valid_packets"])
    assert report["unobserved_seconds"] == report["feeds"][0]["unobserved_seconds"] == seconds
    for command in [["query", "--level", 17, "--index", 1], ["windows", "--level", 17],
                    ["history", "--level", 18], ["status"]]:
        output = run_trafmat(*command, "--cluster", cluster.cluster_file).stdout
        assert "unobserved_seconds" in output and (
            f"{seconds:.2f}" if command == ["status"] else str(seconds)) in output
    messages = run_trafmat("export", "--cluster", cluster.cluster_file, "--level", 17, "--index", 1,
                           "--format", "csv").stderr
    assert f"unobserved_seconds: {seconds}\n" in messages
    metrics = cluster.api.request("GET", "/metrics").body.decode()
    assert float(re.search(r'feed_unobserved_seconds\{feed="0"\} (\S+)', metrics)[1]) == seconds


def test_crash_of_a_live_collector_is_a_loss_of_unknown_size(start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    agent = SflowAgent(1)
    port = find_free_udp_port()
    for crash_count in range(3):
        collector = start_collector(cluster, port=port).wait_for_session()
        agent.send_headers(collector.port, make_valid_headers(1, 10))
        assert select_quality(wait_for_total(cluster, agent.sample_count)) == [0, crash_count, 1]
        collector.process.kill()
        collector.process.wait()


def test_collector_that_starts_during_an_outage_keeps_every_packet_in_order(
        start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    headers = make_valid_headers(1, 2 * WINDOW_SIZE + 1000)
    cluster.api.send_headers(0, headers, end=777)
    cluster.kill_node(0)
    # The datagrams take 21 MiB, and are compressed until the feed's exporter state is known.
    collector = start_collector(cluster, "--buffer-size", "6MiB")
    SflowAgent(1).send_headers(collector.port, headers[777:])
    cluster.restart_node(0)
    assert wait_for_total(cluster, len(headers))["lost_packets"] == 0
    for index in range(2):
        check_answer(cluster.api.query(level=17, index=index), cluster.key, {0: headers})


def test_datagrams_beyond_the_buffer_of_a_starting_collector_are_stated(
        start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    cluster.kill_node(0)
    collector = start_collector(cluster, "--buffer-size", "1536KiB")
    agent = SflowAgent(1)
    agent.send_headers(collector.port, make_valid_headers(1, 2 * WINDOW_SIZE))
    cluster.restart_node(0)
    wait_until(lambda: get_feed(cluster).get("valid_packets"))
    agent.send_headers(collector.port, make_valid_headers(2, 10))
    assert wait_for_total(cluster, agent.sample_count)["lost_packets"] > 0


def test_spool_survives_restarts_during_an_outage(start_cluster, start_collector, tmp_path):
    cluster = start_cluster(node_count=1)
    spool = tmp_path / "spool"
    headers = make_valid_headers(1, 2 * WINDOW_SIZE + 1000)
    headers["source"][::3] = 0xC6336407

    def list_spooled_files():
        return [*spool.glob("*.group"), *spool.glob("*.records")]

    agent = SflowAgent(1)
    collector = start_collector(cluster, "--spool-dir", spool).wait_for_session()
    agent.send_headers(collector.port, headers[:1000])
    wait_for_total(cluster, 1000)

    cluster.kill_node(0)
    for end in [100_000, 200_000]:
        agent.send_headers(collector.port, headers[agent.sample_count:end])
        assert "are in the spool" in collector.stop(expected_status=1)
        collector = start_collector(cluster, "--spool-dir", spool)
    stored = {path: path.read_bytes() for path in list_spooled_files()}
    for byte_order in ["little", "big"]:
        assert not any(0xC6336407.to_bytes(4, byte_order) in data for data in stored.values())
    agent.send_headers(collector.port, headers[200_000:])
    cluster.restart_node(0)
    assert select_quality(wait_for_total(cluster, len(headers))) == [0, 0, 1]
    report = collector.stop()
    assert report["unobserved_seconds"] > 0 and not list_spooled_files()
    # A skipped header can have carried the first collector's exporter state.
    carrier_count = report["recovered_packets"] - 199_000
    assert carrier_count in (0, 1)
    headers = np.insert(headers, [100_000] * carrier_count, (0, 0, 255))
    for index in range(2):
        check_answer(cluster.api.query(level=17, index=index), cluster.key, {0: headers})

    # A crash can leave the files of committed frames.
    for path, data in stored.items():
        path.write_bytes(data)
    end_sequence = report["next_sequence"]
    report = start_collector(cluster, "--spool-dir", spool).wait_for_session().stop()
    assert (report["recovered_packets"], report["valid_packets"]) == (0, 0)
    # A skipped header records the idle period of a collector that has run for 500 ms.
    assert report["skipped_packets"] in (0, 1)
    assert report["next_sequence"] == end_sequence + report["skipped_packets"]
    assert select_quality(get_feed(cluster)) == [0, 0, 1]


def test_spooled_frames_that_another_writer_displaced_are_delivered(
        start_cluster, start_collector, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=2)
    options = ["--spool-dir", tmp_path / "spool"]
    collector = start_collector(cluster, *options).wait_for_session()
    command = ["collect", "--cluster", cluster.cluster_file, *options, "--input-format", "hdr", "-"]
    assert "another collector" in run_trafmat(*command, "--feed", 0, input="", check=False).stderr
    cluster.kill_node(0)
    agent = SflowAgent(1)
    agent.send_headers(collector.port, make_valid_headers(1, 5000))
    collector.stop(expected_status=1)
    cluster.restart_node(0)
    assert "another feed" in run_trafmat(*command, "--feed", 1, input="", check=False).stderr

    cluster.api.send_headers(0, make_valid_headers(2, 7))
    collector = start_collector(cluster, *options).wait_for_session()
    agent.send_headers(collector.port, make_valid_headers(3, 3))
    assert wait_for_total(cluster, 5010)["lost_packets"] == 0
    report = collector.stop()
    # A skipped header can have carried the first collector's exporter state.
    assert report["recovered_packets"] in (5000, 5001) and "lost_packets" not in report


def test_samples_of_different_rates_are_never_added_as_equals(start_cluster, start_collector):
    cluster = start_cluster(node_count=1, feed_count=2)
    collector = start_collector(cluster).wait_for_session()
    SflowAgent(100).send_headers(collector.port, make_link_headers(1, 1000))
    SflowAgent(16384, address=2).send_headers(collector.port, make_link_headers(2, 100))
    assert collector.stop()["represented_packets"] == 1000 * 100 + 100 * 16384
    answer = query_all_packets(cluster)
    assert answer["sampling_rate"] == answer["windows"][0]["sampling_rate"] == 100
    first, second = answer["top_sources"]
    pseudonym = int(anonymize_addresses(cluster.key, np.array([2], np.uint32))[0])
    assert first["address"] == ".".join(map(str, pseudonym.to_bytes(4, "big")))
    assert (first["value"], second["value"]) == (pytest.approx(16384, abs=20), 1000)
    assert answer["represented_packets"] == 100 * answer["valid_packets"]

    # The next collector keeps the feed's rate.
    collector = start_collector(cluster).wait_for_session()
    SflowAgent(400).send_headers(collector.port, make_link_headers(3, 5))
    assert collector.stop()["valid_packets"] == 20

    cluster.api.send_headers(1, make_link_headers(4, 50))
    mixed = query_all_packets(cluster, "0,1")
    assert [window["sampling_rate"] for window in mixed["windows"]] == [100, 1]
    assert [mixed[name] for name in ["sampling_rate", "valid_packets", "max_link_packets"]] == [
        None] * 3
    assert (mixed["top_sources"], mixed["top_destinations"], mixed["unique_links"]) == ([], [], 4)
    for path in ["drill-down?address=1.2.3.4&", "heat-map?", "export?"]:
        response = cluster.api.request("GET", f"/v1/{path}level=27&index=open")
        assert response.status == 400 and "1:100 in feeds=0" in response.json["message"]
    command = ["query", "--cluster", cluster.cluster_file, "--level", 27, "--index", "open"]
    assert "sampling_rate" in run_trafmat(*command).stdout
    assert list(csv.reader(run_trafmat(*command, "--format", "csv").stdout.splitlines()))

    cluster.api.post_batch(0, get_feed(cluster)["next_sequence"], make_link_headers(5, 1))
    assert query_all_packets(cluster)["windows"][0]["sampling_rate"] is None


def test_analyze_weights_the_field_input_of_mixed_rates():
    directory = SOURCE_DIRECTORY.parent / "shared" / "field-inputs"
    if not directory.exists():
        pytest.skip(f"{directory} is absent")
    name = "sflow-mixed-sampling-rates-a.pcap"
    expected = json.loads((directory / "expected.json").read_text())[name]
    report = json.loads(
        run_trafmat("analyze", "--format", "json", *expected["options"], directory / name).stdout)
    assert report["represented_packets"] == expected["represented_packets"]
    assert report["valid_packets"] * report["sampling_rate"] == expected["represented_packets"]


def test_fenced_collector_exits_with_the_status_that_stops_its_service(
        start_cluster, start_collector):
    unit = (SOURCE_DIRECTORY / "packaging" / "trafmat-collect@.service").read_text()
    option = re.search(r"--fenced-exit-status \d+", unit)[0].split()
    cluster = start_cluster(node_count=1)
    collector = start_collector(cluster, *option).wait_for_session()
    start_collector(cluster).wait_for_session()
    SflowAgent(1).send_headers(collector.port, make_valid_headers(1, 1))
    status = collector.process.wait(TIMEOUT_SECONDS)
    assert status != 1 and f"\nRestartPreventExitStatus={status}\n" in unit


def test_paused_collector_states_what_its_socket_dropped(start_cluster, start_collector):
    cluster = start_cluster(node_count=1)
    collector = start_collector(cluster).wait_for_session()
    agent = SflowAgent(64)
    headers = make_valid_headers(1, 50_000)
    agent.send_headers(collector.port, headers[:1])
    suspend_process(collector.process.pid)
    try:
        listener = duplicate_udp_socket(collector.process.pid, collector.port)
    except OSError as error:
        pytest.skip(f"needs pidfd_getfd: {error}")
    # Only a datagram within 100 ms measures the drops, so a larger buffer admits it beforehand.
    with listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 50_000)
        for _ in range(2):
            agent.send_headers(collector.port, headers, waits_for_reader=False)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000)
    agent.send_headers(collector.port, headers[:1], waits_for_reader=False)
    collector.process.send_signal(signal.SIGCONT)
    status = wait_for_total(cluster, agent.sample_count)
    assert status["lost_packets"] >= len(headers) and status["unknown_losses"] == 0
