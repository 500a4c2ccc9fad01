"""The spools of a release are delivered once after the upgrade.

Each test runs on the release's archive and, if build/trafmat-VERSION exists, on spools that this
binary has just written.
"""

import shutil

import pytest
from compatibility import spooled_frames as spools
from compatibility.test_releases import VERSIONS, extract_fixture
from harness.collection import run_collect
from harness.processes import SOURCE_DIRECTORY
from harness.streams import deliver_spool, list_spool_files, wait_for_totals


@pytest.fixture(params=[f"{version}-{origin}" for version in VERSIONS
                        for origin in ["archive", "binary"]])
def upgrade_scenario(request, start_cluster, tmp_path, monkeypatch):
    version, origin = request.param.split("-")
    binary = SOURCE_DIRECTORY / "build" / f"trafmat-{version}"

    def upgrade(scenario):
        if not spools.supports_scenario(version, scenario):
            pytest.skip(f"release {version} lacks the feature")
        if origin == "archive":
            extract_fixture(f"{version}-spools", tmp_path)
        elif binary.exists():
            with monkeypatch.context() as patch:
                patch.setattr("harness.processes.BINARY", str(binary))
                spools.run_scenarios(tmp_path, [scenario])
        else:
            pytest.skip(f"needs {binary}")
        cluster = start_cluster(node_count=1, feed_count=len(spools.SCENARIOS))
        return version, spools.Scenario(cluster, list(spools.SCENARIOS).index(scenario),
                                        tmp_path / "inputs" / scenario.__name__)

    return upgrade


def check_single_delivery(scenario, recovered_count, loss_count):
    copy = shutil.copytree(scenario.spool_directory, scenario.directory / "copy")
    for directory, expected_count in [(scenario.spool_directory, recovered_count), (copy, 0)]:
        report = deliver_spool(scenario.cluster, directory, feed=scenario.feed)
        assert report["recovered_packets"] == expected_count
        assert wait_for_totals(scenario.cluster, 400, scenario.feed) == [400, 0, loss_count]
        assert set(list_spool_files(directory)) <= {"exporters"}


def test_frames_of_a_hdr_pipe_are_delivered_once(upgrade_scenario):
    _, scenario = upgrade_scenario(spools.crash_hdr_pipe)
    check_single_delivery(scenario, 200, 0)


def test_encrypted_records_of_a_pipe_are_delivered_once(upgrade_scenario):
    _, scenario = upgrade_scenario(spools.spool_records_before_session)
    check_single_delivery(scenario, 400, 1)


def test_frames_of_an_open_stream_are_delivered_once(upgrade_scenario):
    _, scenario = upgrade_scenario(spools.spool_frames_during_session)
    check_single_delivery(scenario, 200, 1)


def test_packed_headers_of_a_socket_are_delivered_once(upgrade_scenario):
    _, scenario = upgrade_scenario(spools.stop_socket_before_session)
    check_single_delivery(scenario, 400, 0)


def test_second_run_of_a_socket_is_no_copy_of_the_first(upgrade_scenario):
    _, scenario = upgrade_scenario(spools.restart_socket_during_outage)
    check_single_delivery(scenario, 300, 0)


def test_saved_copy_of_a_delivered_capture_is_refused(upgrade_scenario):
    version, scenario = upgrade_scenario(spools.crash_running_capture)
    loss_count = int(version != "0.2.0")  # That release had no run marker.
    check_single_delivery(scenario, 200, loss_count)

    result = run_collect(scenario.cluster, scenario.directory / "saved.pcap", feed=scenario.feed,
                         check=False)

    assert result.returncode == 1 and "--overlap" in result.stderr
    assert wait_for_totals(scenario.cluster, 400, scenario.feed) == [400, 0, loss_count]


@pytest.mark.parametrize("is_copied_after_upgrade", [False, True])
def test_frames_that_a_copy_may_cover_wait_for_a_decision(
        upgrade_scenario, is_copied_after_upgrade):
    version, scenario = upgrade_scenario(spools.crash_running_capture if is_copied_after_upgrade
                                         else spools.collect_copy_without_spool)
    cluster, feed = scenario.cluster, scenario.feed
    if is_copied_after_upgrade:
        if version == "0.2.0":
            pytest.skip("that release stored no position of a pipe, so its copy is refused")
        run_collect(cluster, scenario.directory / "saved.pcap", feed=feed)

    report = deliver_spool(cluster, scenario.spool_directory, feed=feed)

    assert report["recovered_packets"] == 0 and "--overlap skip" in report["messages"]
    deliver_spool(cluster, scenario.spool_directory, "--overlap=skip", feed=feed)
    assert list_spool_files(scenario.spool_directory) == []
    assert wait_for_totals(cluster, 400, feed) == [400, 0, 0]
