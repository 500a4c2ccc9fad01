"""Runs small benchmark scenarios. Timing conditions are printed but not asserted."""

import datetime
import json

import pytest
from harness.processes import TIMEOUT_SECONDS, is_sanitizer_build, run_trafmat, start_trafmat

REPORT_OPTIONS = ["--correctness-only", "--format", "json"]
SMALL_CLUSTER_OPTIONS = ["--nodes", 3, "--memory-limit", "1GiB", "--analysts", 10,
                         "--rate", "1M", "--duration", "6s"]


def read_report(result):
    report = json.loads(result.stdout)
    print(report["violations"])
    return report


def run_scenario(name, tmp_path, *options):
    return read_report(
        run_trafmat("bench", name, "--data-dir", tmp_path / "bench", *REPORT_OPTIONS, *options))


def run_smoke(tmp_path, *options):
    return run_scenario("smoke", tmp_path, *options)


def test_smoke_checks_every_class_to_level_22_and_removes_its_files(tmp_path):
    report = run_smoke(tmp_path, "--rate", "1M", "--duration", "20s")
    assert report["oracle"]["max_level"] == 22
    assert report["oracle"]["checked_answers"] == 30
    cpu_seconds = {row["processes"]: row["seconds"] for row in report["cpu"]}
    assert all(cpu_seconds[kind] > 0 for kind in ["collectors", "nodes", "etcd", "analysts"])
    assert report["disk"]["bytes_per_packet"] > 0.5
    assert report["network"]["bytes_per_packet"] > 0.5
    assert not list((tmp_path / "bench").iterdir())


def test_answers_stay_exact_when_an_attack_begins_and_moves(tmp_path):
    report = run_scenario("attack", tmp_path, *SMALL_CLUSTER_OPTIONS, "--feeds", 9)
    assert len(report["attack"]["attacked_feeds"].split()) == 8
    assert report["attack"]["unattacked_p99_during_ms"] > 0
    assert report["oracle"]["checked_answers"] == 5 * 3


def test_investigation_checks_every_class(tmp_path):
    report = run_scenario("investigation", tmp_path, *SMALL_CLUSTER_OPTIONS, "--feeds", 3)
    assert report["oracle"]["checked_answers"] == 12 * 4


@pytest.mark.parametrize("transport", ["--raw=false", "--raw=true"])
def test_uneven_mixed_traffic_stays_exact_through_a_crash(tmp_path, transport):
    report = run_smoke(
        tmp_path, transport, "--rate", "500k", "--duration", "8s", "--rate-spread", 4,
        "--profile", "scan,flood,churn,backbone", "--fault", "3:kill:random")
    assert report["ingest"]["retries"] > 0
    assert report["faults"][1]["acknowledgements_resumed_ms"] is not None
    assert report["oracle"]["checked_answers"] > 0


def list_completed_faults(report):
    assert not [row for row in report["violations"] if "not completed" in row["message"]]
    return [row["fault"].split()[0] for row in report["faults"][1:]]


def test_failover_stays_exact_and_counts_the_calls_of_all_processes(tmp_path):
    report = run_scenario("failover", tmp_path, *SMALL_CLUSTER_OPTIONS[:-1], "12s", "--feeds", 3)
    assert "event times scaled by 0.1" in report["scenario"]["deviations"]
    assert list_completed_faults(report) == ["kill", "start", "pause", "resume"]
    assert report["counters"]["responding_nodes"] == 3
    methods = {row["method"]: row for row in report["rpc"]}
    assert methods["all"]["bytes"] > methods["ingest.append_frame"]["bytes"] > 0
    assert report["oracle"]["checked_answers"] > 0


def test_overload_sends_its_whole_backlog(tmp_path):
    report = run_scenario("overload", tmp_path, *SMALL_CLUSTER_OPTIONS, "--feeds", 3)
    assert report["ingest"]["acknowledged_packets"] == pytest.approx(2e6 + 2.5e6, abs=3)
    assert report["overload"]["backlog_goodput_percent"] is not None
    assert report["overload"]["live_nodes_marked_down"] is not None
    assert report["overload"]["tile_rebuilds"] is not None


def test_scan_and_flood_beyond_the_memory_limit_spill_and_stay_exact(tmp_path):
    report = run_smoke(tmp_path, "--feeds", 2, "--profile", "scan,flood", "--rate", "2M",
                       "--duration", "10s", "--analysts", 3, "--memory-limit", "192MiB")
    assert report["oracle"]["checked_answers"] > 0
    assert report["node_memory"]["peak_spilled_bytes"] > 0
    # A sanitizer's shadow memory is resident too.
    if not is_sanitizer_build():
        assert report["node_memory"]["max_peak_bytes"] <= 192 << 20


def test_separate_collector_processes_continue_an_existing_cluster(start_cluster, tmp_path):
    cluster = start_cluster(feed_count=4)
    traffic = ["--cluster", cluster.cluster_file, "--seed", 7, "--rate", "400k", "--duration", "3s"]
    run_trafmat("simulate", *traffic)

    start_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=10)
    traffic += ["--start-time", start_time.isoformat()]
    collectors = [
        start_trafmat("simulate", "--scenario", "smoke", *traffic, "--feeds", feeds,
                      "--record", tmp_path / f"{feeds}.record", log_path=tmp_path / "simulate.log")
        for feeds in ["0,2", "1,3"]
    ]
    run_trafmat("bench", "smoke", *traffic, "--external-collectors", "--data-dir", tmp_path,
                "--record", tmp_path / "analysts.record")
    for collector in collectors:
        collector.wait(TIMEOUT_SECONDS)

    report = read_report(run_trafmat("bench-report", "--key-file", cluster.directory / "key",
                                     *REPORT_OPTIONS, *tmp_path.glob("*.record")))
    seen_count = sum(feed["seen_packets"] for feed in cluster.api.get_status()["feeds"])
    assert report["ingest"]["acknowledged_packets"] == seen_count - 1_200_000
    assert report["oracle"]["checked_answers"] >= 10


def test_cluster_with_other_feeds_or_traffic_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    bench = ["bench", "smoke", "--cluster", cluster.cluster_file, "--data-dir", tmp_path]
    assert "needs exactly feeds 0-3" in run_trafmat(*bench, check=False).stderr
    cluster.api.request("POST", "/v1/feeds/0/batches?first_sequence=0", bytes(9 * 5000))
    assert "not generated from seed" in run_trafmat(*bench, "--feeds", 1, check=False).stderr
