"""Traffic that sFlow samples twice, and the packet counts of the shared volume inputs."""

import json
import struct

import pytest
from harness.collection import query_whole_feed, run_collect
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_trafmat
from system.sampling.test_piped_samples import collect_pipe_during_outage
from system.collector_files.test_rotated_files import cluster, directory  # noqa: F401
from system.sampling.test_sample_and_segment_counts import analyze_file, collect_from_socket
from system.sampling.test_sample_rotations import write_rotated_file
from system.sampling.test_sampled_captures import RATE, make_ip_packet, read_counts, write_capture
from system.collector_streams.test_socket_restarts import open_listener  # noqa: F401

VOLUME_DIRECTORY = SOURCE_DIRECTORY.parent / "shared" / "volume-inputs"
INTERNAL_INTERFACE = 0x3FFFFFFF
NETWORK = 10 << 24


def make_datagram(agent, sequence, sample_sequence, ports, host):
    """`ports` has the data source, the input and the output."""
    return struct.pack(
        ">23I", 5, 1, 0xC0000200 + agent, 0, sequence, sequence, 1, 1, 76, sample_sequence,
        ports[0], RATE, 0, 0, *ports[1:], 1, 1, 36, 11, 20, 0, 20) + make_ip_packet(NETWORK + host)


def make_two_switch_datagrams(indexes, first_shared_index=0):
    """Port 49 of agent 2 receives the packets of agent 1 from `first_shared_index` on."""
    return [datagram for index in indexes for datagram in (
        make_datagram(1, index, index, (1, 1, 49), index),
        make_datagram(2, index, index, (49, 49, 2), index) if index >= first_shared_index
        else make_datagram(2, index, index, (3, 3, 2), 1000 + index))]


def test_agent_that_omits_an_interface_counts_once_across_commands(
        cluster, directory):  # noqa: F811
    ports = [(3, 3, INTERNAL_INTERFACE), (4, INTERNAL_INTERFACE, 4)]
    datagrams = [make_datagram(1, index, index // 2, ports[index % 2], index // 2)
                 for index in range(40)]

    for second, part in enumerate([datagrams[:1], datagrams[1:11], datagrams[11:]]):
        run_collect(cluster, "--input-format=sflow",
                    write_capture(directory / f"{second}.pcap", part, second))

    assert read_counts(cluster, 20) == [20, RATE, 0, 0]


def test_samples_that_counted_before_a_refusal_are_an_unknown_loss(
        cluster, directory):  # noqa: F811
    # Both agents draw the same packet for the first time in their sample 40.
    datagrams = [datagram for index in range(50) for datagram in (
        make_datagram(1, index, index, (1, 1, 49), 2 * index),
        make_datagram(2, index, index, (49, 49, 2), 2 * index + (index != 40)))]
    run_collect(cluster, "--input-format=sflow",
                write_capture(directory / "0.pcap", datagrams[:60]))

    result = run_collect(cluster, "--input-format=sflow",
                         write_capture(directory / "1.pcap", datagrams[60:], 1), check=False)

    assert "--sflow-exclude-ports" in result.stderr
    # One for the second agent, and one for the refusal.
    assert read_counts(cluster, 60) == [60, RATE, 0, 2]


@pytest.mark.parametrize("first_shared_index", [0, 30])
@pytest.mark.parametrize("ports", ["192.0.2.2:49", "none"])
def test_refused_capture_of_two_switches_counts_once_with_the_option(
        cluster, directory, ports, first_shared_index):  # noqa: F811
    expected_count = 100 if ports == "none" else 50 + first_shared_index
    datagrams = make_two_switch_datagrams(range(50), first_shared_index)
    # The first command has the datagrams before the shared traffic.
    write_capture(directory / "0.pcap", datagrams[:2 * first_shared_index + 1])
    run_collect(cluster, "--input-format=sflow", directory)
    path = write_capture(directory / "0.pcap", datagrams)
    for result in (run_collect(cluster, "--input-format=sflow", path, check=False),
                   run_trafmat("analyze", "--input-format=sflow", path, check=False)):
        assert result.returncode != 0 and "--sflow-exclude-ports" in result.stderr
        assert "192.0.2.2:49" in result.stderr

    options = ["--input-format=sflow", f"--sflow-exclude-ports={ports}"]
    run_collect(cluster, *options, path)

    # The first command could not rule out a link if it had both agents.
    assert read_counts(cluster, expected_count) == [
        expected_count, RATE, 0, int(first_shared_index != 0)]
    report = analyze_file(path, *options)
    assert report["valid_packets"] == expected_count
    assert report["inputs"][0]["sflow"]["excluded_port_samples"] == 100 - expected_count


def test_socket_excludes_ports(cluster):  # noqa: F811
    collect_from_socket(cluster, make_two_switch_datagrams(range(20))[:-1], 20,
                        "--sflow-exclude-ports=192.0.2.1:49,192.0.2.2:49")

    assert read_counts(cluster, 20) == [20, RATE, 0, 0]


def test_incomplete_port_list_causes_a_warning(tmp_path):
    path = write_capture(tmp_path / "0.pcap", make_two_switch_datagrams(range(5)))

    result = run_trafmat(
        "analyze", "--input-format=sflow", "--sflow-exclude-ports=192.0.2.1:49", path)

    assert "5 sFlow samples are of traffic that another agent also samples" in result.stderr


@pytest.mark.skipif(not VOLUME_DIRECTORY.exists(), reason=f"needs {VOLUME_DIRECTORY}")
def test_volume_inputs_give_their_packet_counts(start_cluster):
    cases = json.loads((VOLUME_DIRECTORY / "expected.json").read_text())
    runs = []
    for name, case in cases.items():
        ports = ",".join(f"{port['agent']}:{port['if_index']}"
                         for port in case.get("inter_switch_ports", []))
        runs.append((name, case["options"] + [f"--sflow-exclude-ports={ports}"] * bool(ports)))
        if "--sflow-direction" in case["options"]:
            runs.append((name, ["--input-format=sflow"]))
    volume_cluster = start_cluster(node_count=1, feed_count=len(runs))
    for feed, (name, options) in enumerate(runs):
        case = cases[name]
        report = analyze_file(VOLUME_DIRECTORY / name, *options)
        summary = json.loads(
            run_collect(volume_cluster, *options, VOLUME_DIRECTORY / name, feed=feed).stdout)
        for counts in (report, summary):
            assert (counts["valid_packets"], counts["skipped"]["ipv6"]) == (
                case["ipv4_packets"], case["ipv6_packets"]), name
        if case["ipv4_packets"]:
            answer = query_whole_feed(volume_cluster, summary["next_sequence"], feed)
            assert answer["unique_links"] == report["unique_links"] == case["ipv4_unique_links"]


def test_refused_spool_counts_once_with_the_option(cluster, directory):  # noqa: F811
    spool_directory = directory.parent / "spool"
    content = write_capture(directory / "0.pcap", make_two_switch_datagrams(range(50))).read_bytes()
    collect_pipe_during_outage(cluster, spool_directory, content, ["--input-format=sflow"])
    options = ["--input-format=sflow", "--spool-dir", spool_directory,
               write_capture(directory / "1.pcap", make_two_switch_datagrams([50])[:1], 1)]
    result = run_collect(cluster, *options, check=False)
    assert result.returncode != 0 and "--sflow-exclude-ports" in result.stderr

    run_collect(cluster, "--sflow-exclude-ports=192.0.2.2:49", *options)

    assert read_counts(cluster, 51) == [51, RATE, 0, 0]


def test_follower_that_refuses_two_switches_loses_nothing(cluster, directory):  # noqa: F811
    datagrams = make_two_switch_datagrams(range(50))
    for index in range(4):
        write_rotated_file(directory, datagrams, index)
    result = run_collect(cluster, "--input-format=sflow", "--follow", directory, check=False)
    assert result.returncode != 0 and "--sflow-exclude-ports" in result.stderr

    run_collect(cluster, "--input-format=sflow", "--sflow-exclude-ports=192.0.2.2:49", directory)

    assert read_counts(cluster, 50) == [50, RATE, 0, 0]


def test_socket_refuses_two_switches(cluster, open_listener):  # noqa: F811
    with open_listener() as (collector, send_datagrams):
        send_datagrams(make_two_switch_datagrams(range(5)))
        _, messages = collector.communicate(timeout=TIMEOUT_SECONDS)

    assert collector.returncode != 0 and b"--sflow-exclude-ports" in messages
