"""Files that a release collected count once after the upgrade.

Each test runs on the release's archive and, if build/trafmat-VERSION exists, on a data directory
that this binary has just written, where the files also keep their inodes.
"""

import gzip
import json
import shutil
import subprocess
import time

import pytest
from compatibility import collected_inputs as inputs
from compatibility.collected_inputs import get_feed_status, write_capture
from compatibility.test_releases import LEGACY_VERSIONS, VERSIONS, extract_fixture
from harness.collection import run_collect
from harness.processes import BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, start_trafmat, wait_until
from harness.reference import make_headers
from harness.streams import interface  # noqa: F401


class UpgradedFeed:
    def __init__(self, version, cluster, feed, directory):
        self.version, self.cluster, self.feed, self.directory = version, cluster, feed, directory
        wait_until(lambda: "valid_packets" in get_feed_status(cluster, feed))
        self.initial_status = get_feed_status(cluster, feed)

    def count_sent_packets(self, *arguments, **options):
        result = run_collect(self.cluster, *arguments, feed=self.feed, **options)
        return json.loads(result.stdout)["valid_packets"]

    def check_refusal(self, *arguments, **options):
        result = run_collect(self.cluster, *arguments, feed=self.feed, check=False, **options)
        assert result.returncode != 0 and "--overlap" in result.stderr, result.stderr

    def check_repeat(self, *arguments, **options):
        """A ledger entry proves that the feed has these packets, whereas a cursor does not."""
        if self.version in LEGACY_VERSIONS:
            self.check_refusal(*arguments, **options)
        else:
            assert self.count_sent_packets(*arguments, **options) == 0

    def check_totals(self, valid_count):
        """Also checks that no loss was stated since the upgrade."""
        status = get_feed_status(self.cluster, self.feed)
        assert status["valid_packets"] == valid_count
        for name in ["lost_packets", "unknown_losses"]:
            assert status[name] == self.initial_status[name]


def list_origins(versions):
    return [f"{version}-{origin}" for version in versions for origin in ["archive", "binary"]]


@pytest.fixture(params=list_origins(VERSIONS))
def upgrade_feed(request, start_cluster, tmp_path, monkeypatch):
    version, origin = request.param.split("-")
    binary = SOURCE_DIRECTORY / "build" / f"trafmat-{version}"

    def upgrade(scenario):
        if scenario in inputs.SCENARIOS and not inputs.supports_scenario(version, scenario):
            pytest.skip(f"release {version} lacks the feature")
        if origin == "archive":
            extract_fixture(f"{version}-inputs", tmp_path)
        elif binary.exists():
            with monkeypatch.context() as patch:
                patch.setattr("harness.processes.BINARY", str(binary))
                inputs.run_scenarios(tmp_path, [scenario])
        else:
            pytest.skip(f"needs {binary}")
        cluster = start_cluster(node_count=1, feed_count=len(inputs.SCENARIOS))
        return UpgradedFeed(version, cluster, inputs.get_scenario_feed(scenario),
                            tmp_path / "inputs" / scenario.__name__)

    return upgrade


def use_binaries(*versions):
    """For a test whose scenario needs the current time, or the files' paths and inodes."""
    return pytest.mark.parametrize(
        "upgrade_feed", [f"{version}-binary" for version in versions], indirect=True)


def compress_file(path):
    compressed_path = path.with_name(path.name + ".gz")
    compressed_path.write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()
    return compressed_path


def test_captures_count_once_and_resume(upgrade_feed):
    feed = upgrade_feed(inputs.collect_growing_capture)
    assert feed.count_sent_packets(compress_file(feed.directory / "1.pcap")) == 0
    path = write_capture(feed.directory / "0.pcap", range(1500))
    assert feed.count_sent_packets(path) == 500
    feed.cluster.kill_node(0)
    feed.cluster.restart_node(0)
    write_capture(path, range(1600))
    # Every packet of the earlier release has a cursor, so an older capture is new.
    write_capture(feed.directory / "21.pcap", range(10), first_second=inputs.FIRST_SECOND - 21)
    assert feed.count_sent_packets(feed.directory) == 110
    assert feed.count_sent_packets(feed.directory) == 0
    feed.check_totals(1810)


@pytest.mark.parametrize("upgrade_feed", list_origins(LEGACY_VERSIONS), indirect=True)
def test_other_versions_of_a_capture_send_nothing(upgrade_feed):
    feed = upgrade_feed(inputs.collect_growing_capture)
    path = feed.directory / "0.pcap"
    for indexes in [range(700), [*range(900), *range(901, 1100)], [0, *range(2, 1100)]]:
        feed.check_refusal(write_capture(path, indexes))
    with subprocess.Popen(["cat", write_capture(path, range(1000))],
                          stdout=subprocess.PIPE) as producer:
        feed.check_refusal("-", stdin=producer.stdout)
    feed.check_totals(1200)
    assert feed.count_sent_packets(write_capture(path, range(1100))) == 100


def test_capture_resumes_although_the_decoder_has_changed(upgrade_feed):
    feed = upgrade_feed(inputs.collect_ethernet_capture)
    path = inputs.write_ethernet_capture(feed.directory / "0.pcap", range(1080))
    run_collect(feed.cluster, path, feed=feed.feed)
    assert get_feed_status(feed.cluster, feed.feed)["seen_packets"] == 1080


def test_capture_that_lost_its_nanoseconds_resumes(upgrade_feed, tmp_path):
    feed = upgrade_feed(inputs.collect_ethernet_capture)
    path = write_capture(tmp_path / "converted.pcap", range(1000), inputs.make_ethernet_frame,
                         link_type=inputs.ETHERNET)
    assert feed.count_sent_packets(path) == 0
    assert get_feed_status(feed.cluster, feed.feed)["seen_packets"] == 1000


@pytest.mark.parametrize("has_originals", [True, False], ids=["retained", "deleted"])
def test_concatenation_and_excerpt_send_nothing(upgrade_feed, has_originals):
    feed = upgrade_feed(inputs.collect_growing_capture)
    first, second = [(feed.directory / name).read_bytes() for name in ["2.pcap", "1.pcap"]]
    if not has_originals:
        for path in list(feed.directory.iterdir()):
            path.unlink()
    concatenation = feed.directory / "concatenation.pcap"
    concatenation.write_bytes(first + second[24:])
    feed.check_repeat(concatenation)
    excerpt = write_capture(feed.directory / "excerpt.pcap", range(300, 600))
    feed.check_repeat(excerpt)
    assert feed.count_sent_packets("--overlap", "skip", excerpt) == 0
    feed.check_totals(1200)


@use_binaries("0.1.0")
def test_rotation_continues_after_the_last_collected_file(upgrade_feed, tmp_path):
    def collect_rotation(cluster, feed, directory):
        for number in range(2):
            path = write_capture(directory / f"{number}.pcap",
                                 range(300 * number, 300 * number + 300))
            run_collect(cluster, path, feed=feed)

    feed = upgrade_feed(collect_rotation)
    (feed.directory / "0.pcap").unlink()
    feed.check_refusal(write_capture(feed.directory / "excerpt", range(30, 90)))
    (feed.directory / "excerpt").unlink()
    assert feed.count_sent_packets(write_capture(feed.directory / "1.pcap", range(300, 700))) == 100
    write_capture(feed.directory / "2.pcap", range(700, 900))
    inputs.follow_directory(feed.cluster, feed.feed, feed.directory, 900)
    (feed.directory / "1.pcap").unlink()
    assert feed.count_sent_packets(write_capture(feed.directory / "3.pcap", range(900, 990))) == 90
    feed.check_refusal(write_capture(tmp_path / "elsewhere.pcap", range(9000, 9090)))
    feed.check_totals(990)


@use_binaries("0.1.0")
@pytest.mark.parametrize("has_nanoseconds", [False, True])
def test_excerpt_of_a_deleted_file_after_the_last_collected_one_is_refused(
        upgrade_feed, has_nanoseconds):
    def write_part(path, indexes):
        return write_capture(path, indexes, first_second=inputs.FIRST_SECOND + 1,
                             has_nanoseconds=has_nanoseconds)

    def collect_out_of_order(cluster, feed, directory):
        for number in (2, 0):
            path = write_part(directory / f"{number}.pcap", range(300 * number, 300 * number + 300))
            run_collect(cluster, path, feed=feed)
        (directory / "2.pcap").unlink()

    feed = upgrade_feed(collect_out_of_order)
    assert feed.count_sent_packets(write_part(feed.directory / "1.pcap", range(300, 600))) == 300
    feed.check_refusal(write_part(feed.directory / "excerpt", range(630, 690)))
    feed.check_totals(900)


@use_binaries("0.1.0")
def test_file_that_contains_a_deleted_later_capture_is_refused(upgrade_feed):
    def collect_out_of_order(cluster, feed, directory):
        for number in (2, 0):
            path = directory / f"{number}.pcap"
            run_collect(cluster, write_capture(path, range(300 * number, 300 * number + 300)),
                        feed=feed)
        (directory / "2.pcap").unlink()

    feed = upgrade_feed(collect_out_of_order)
    path = write_capture(feed.directory / "concatenation", range(300, 900))

    for _ in range(2):
        assert "--overlap" in run_collect(feed.cluster, path, feed=feed.feed, check=False).stderr
    assert json.loads(run_collect(
        feed.cluster, "--overlap=skip", path, feed=feed.feed).stdout)["next_sequence"] == 900


def collect_beside_a_filtered_copy(cluster, feed, directory):
    """Both files are created with their first packet, as by `tee`."""
    first_second = int(time.time())
    write_capture(directory / "filtered", range(30, 90), first_second=first_second)
    path = write_capture(directory / "0.pcap", range(100), first_second=first_second)
    wait_until(lambda: time.time() > first_second + 0.1)
    run_collect(cluster, path, feed=feed)


@use_binaries("0.1.0")
def test_copy_that_was_created_with_its_retained_original_is_refused(upgrade_feed):
    feed = upgrade_feed(collect_beside_a_filtered_copy)
    feed.check_refusal(feed.directory / "filtered")
    feed.check_totals(100)


@use_binaries("0.1.0")
def test_running_capture_continues_after_its_collected_files_were_deleted(upgrade_feed):
    def collect_and_delete(cluster, feed, directory):
        first_second = int(time.time())
        write_capture(directory / "1.pcap", range(100), first_second=first_second)
        path = write_capture(directory / "0.pcap", range(100), first_second=first_second - 10)
        run_collect(cluster, path, feed=feed)
        write_capture(directory.parent / "excerpt", range(30, 90), first_second=first_second - 10)
        path.unlink()

    feed = upgrade_feed(collect_and_delete)
    feed.check_refusal(feed.directory.parent / "excerpt")
    inputs.follow_directory(feed.cluster, feed.feed, feed.directory, 200)
    feed.check_totals(200)


@use_binaries("0.1.0")
def test_follower_continues_after_two_upgrades(upgrade_feed, monkeypatch):
    binary = SOURCE_DIRECTORY / "build" / "trafmat-0.3.0"
    if not binary.exists():
        pytest.skip(f"needs {binary}")
    first_second = int(time.time()) - 10

    def collect_with_two_releases(cluster, feed, directory):
        run_collect(cluster, write_capture(directory / "0.pcap", range(100)), feed=feed)
        (directory / "0.pcap").unlink()
        cluster.stop()
        with monkeypatch.context() as patch:
            patch.setattr("harness.processes.BINARY", str(binary))
            cluster.start()
            write_capture(directory / "1.pcap", range(300), first_second=first_second)
            inputs.follow_directory(cluster, feed, directory, 400)
        (directory / "1.pcap").unlink()

    feed = upgrade_feed(collect_with_two_releases)
    write_capture(feed.directory / "2.pcap", range(300, 400), first_second=first_second)
    inputs.follow_directory(feed.cluster, feed.feed, feed.directory, 500)
    feed.check_refusal(write_capture(feed.directory / "excerpt", range(30, 90)))
    feed.check_totals(500)


@use_binaries("0.2.0", "0.3.0")
def test_saved_copy_of_a_batch_after_the_newest_capture_is_refused(upgrade_feed):
    def collect_capture_and_batch(cluster, feed, directory):
        first_second = int(time.time())
        path = write_capture(directory / "0.pcap", range(100), first_second=first_second - 10)
        run_collect(cluster, path, feed=feed)
        write_capture(directory / "saved.pcap", range(1000), first_second=first_second - 2)
        cluster.api.send_headers(feed, make_headers(2, 1100, invalid_share=0), begin=100)

    feed = upgrade_feed(collect_capture_and_batch)
    feed.check_refusal(feed.directory / "saved.pcap")
    feed.check_totals(1100)


@use_binaries("0.2.0", "0.3.0")
def test_saved_copy_of_an_interface_before_the_newest_capture_is_refused(
        upgrade_feed, interface):  # noqa: F811
    name, send_packets = interface
    times = {}

    def collect_interface_and_capture(cluster, feed, directory):
        log_path = directory.with_suffix(".log")
        collector = start_trafmat(
            "collect", "--cluster", cluster.cluster_file, "--feed", feed, name, log_path=log_path)
        try:
            wait_until(lambda: "collecting" in log_path.read_text())
            times["sent"] = int(time.time())
            send_packets(100)
            wait_until(lambda: get_feed_status(cluster, feed).get("valid_packets") == 100)
        finally:
            collector.terminate()
            collector.wait(TIMEOUT_SECONDS)
        times["stopped"] = int(time.time())
        for count in range(100, 400, 100):
            path = write_capture(directory / "0.pcap", range(count), first_second=times["sent"] - 5)
            run_collect(cluster, path, feed=feed)

    feed = upgrade_feed(collect_interface_and_capture)
    feed.check_refusal(
        write_capture(feed.directory / "saved.pcap", range(100), first_second=times["sent"] - 1))
    assert feed.count_sent_packets(feed.directory / "0.pcap") == 0
    path = write_capture(feed.directory / "1.pcap", range(100), first_second=times["stopped"] + 1)
    assert feed.count_sent_packets(path) == 100
    feed.check_totals(500)


@pytest.mark.parametrize(
    "scenario", [inputs.collect_tunnel_capture, inputs.collect_with_changed_options])
def test_capture_resumes_with_other_options(upgrade_feed, scenario):
    feed = upgrade_feed(scenario)
    path = write_capture(feed.directory / "0.pcap", range(150), inputs.make_vxlan_packet)
    assert feed.count_sent_packets(path) == 50
    feed.check_totals(150)


def test_hdr_file_resumes_and_its_copy_is_refused(upgrade_feed, tmp_path):
    feed = upgrade_feed(inputs.collect_hdr_file)
    with inputs.lock_hdr_directory() as directory:
        path = directory / "0.hdr"
        path.write_bytes(inputs.make_hdr_content(4000))
        feed.check_refusal(path)
        path.write_bytes(inputs.make_hdr_content(5500))
        feed.check_refusal(shutil.copy(path, tmp_path))
        assert feed.count_sent_packets(compress_file(path)) == 500
        path.write_bytes(inputs.make_hdr_content(100, seed=2))
        assert feed.count_sent_packets(path) == 100
    feed.check_totals(5600)


def test_saved_copy_of_a_pipe_is_not_sent_again(upgrade_feed):
    feed = upgrade_feed(inputs.collect_piped_capture)
    if feed.version == "0.1.0":  # It stored no cursor for a pipe.
        feed.check_refusal(feed.directory / "0.pcap")
    else:
        assert feed.count_sent_packets(feed.directory / "0.pcap") == 0
    older_path = write_capture(feed.directory / "1.pcap", range(10), first_second=1)
    assert feed.count_sent_packets("--overlap", "append", older_path) == 10
    feed.check_totals(1010)


def test_follower_continues(upgrade_feed):
    feed = upgrade_feed(inputs.follow_running_capture)
    first_second = int((feed.directory.parent / "first-second").read_text())
    (feed.directory / "0.pcap").unlink()
    compress_file(feed.directory / "1.pcap")
    write_capture(feed.directory / "2.pcap", range(200, 350), first_second=first_second)
    write_capture(feed.directory / "3.pcap", range(350, 400), first_second=first_second)
    inputs.follow_directory(feed.cluster, feed.feed, feed.directory, 1400)
    write_capture(feed.directory / "4.pcap", range(400, 500), first_second=first_second)
    inputs.follow_directory(feed.cluster, feed.feed, feed.directory, 1500)
    feed.check_totals(1500)
    assert get_feed_status(feed.cluster, feed.feed)["unobserved_seconds"] < 1


@pytest.mark.parametrize("input_format", ["sflow", "ipfix"])
def test_captures_of_samples_count_once_and_resume(upgrade_feed, input_format):
    feed = upgrade_feed(getattr(inputs, f"collect_{input_format}"))
    make_packet = getattr(inputs, f"make_{input_format}_packet")
    write_capture(feed.directory / "1.pcap", range(100, 250), make_packet)
    write_capture(feed.directory / "2.pcap", range(250, 300), make_packet)
    assert feed.count_sent_packets("--input-format", input_format, feed.directory) == 100
    # Release 0.2.0 lost the records of each capture that preceded its first template.
    feed.check_totals(250 if (feed.version, input_format) == ("0.2.0", "ipfix") else 300)


def test_recorded_drops_count_once(upgrade_feed):
    feed = upgrade_feed(inputs.collect_capture_with_drops)
    assert feed.initial_status["lost_packets"] == 12
    path = inputs.write_capture_with_drops(feed.directory / "0.pcap", [5, 12, 20])
    assert feed.count_sent_packets(path) == 100
    assert get_feed_status(feed.cluster, feed.feed)["lost_packets"] == 20


def test_gap_that_a_follower_left_open_is_stated_once(upgrade_feed):
    feed = upgrade_feed(inputs.follow_samples_with_an_open_gap)
    feed.check_totals(95)
    assert feed.initial_status["lost_packets"] + feed.initial_status["unknown_losses"] == 0
    for number in (1, 2):
        write_capture(feed.directory / f"{number}.pcap", range(100 * number, 100 * number + 100),
                      inputs.make_sflow_packet)
        assert feed.count_sent_packets("--input-format=sflow", feed.directory) == 100
        status = get_feed_status(feed.cluster, feed.feed)
        assert (status["lost_packets"], status["unknown_losses"]) == (
            (0, 1) if feed.version in LEGACY_VERSIONS else (5, 0))


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "archived"])
def test_follower_skips_the_files_whose_cursors_have_expired(
        start_cluster, tmp_path, monkeypatch, is_running):
    binary = SOURCE_DIRECTORY / "build" / "trafmat-0.3.0"
    if not binary.exists():
        pytest.skip(f"needs {binary}")
    directory = tmp_path / "captures"
    directory.mkdir()

    def write_captures(numbers):
        first_second = int(time.time()) if is_running else inputs.FIRST_SECOND
        for number in numbers:
            write_capture(directory / f"{number}.pcap", range(30 * number, 30 * number + 30),
                          first_second=first_second)

    with monkeypatch.context() as patch:
        patch.setattr("harness.processes.BINARY", str(binary))
        cluster = start_cluster("--set", "retention_age=1s", "--set", "segment_size=8MiB",
                                node_count=1)
        write_captures(range(20))
        inputs.follow_directory(cluster, 0, directory, 600)
        with subprocess.Popen([BINARY, "generate", f"--packets={3 << 27}"],
                              stdout=subprocess.PIPE) as generator:
            run_collect(cluster, "--input-format=hdr", "-", stdin=generator.stdout)
        wait_until(lambda: get_feed_status(cluster, 0).get("retention_floor", 0) >= 2**28)
        valid_count = get_feed_status(cluster, 0)["valid_packets"]
        write_captures([20])
        inputs.follow_directory(cluster, 0, directory, valid_count + 30)
        cluster.stop()
    cluster.start()
    feed = UpgradedFeed("0.3.0", cluster, 0, directory)

    write_captures([21])
    inputs.follow_directory(cluster, 0, directory, valid_count + 60)

    feed.check_totals(valid_count + 60)
    feed.check_refusal(shutil.copy(directory / "0.pcap", tmp_path))
