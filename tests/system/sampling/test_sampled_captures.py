"""Captures of sFlow and IPFIX, through `collect` and `analyze`."""

import itertools
import json
import struct

from harness.collection import run_collect
from harness.processes import run_trafmat, wait_until

RATE = 1000


def make_ip_packet(source, protocol=6, payload=b""):
    return struct.pack(">BxH5xBxxII", 0x45, 20 + len(payload), protocol, source, 9) + payload


def write_capture(path, datagrams, first_second=0, sender=(1, 1)):
    """`sender` is the address and the port of the exporter, or a list of those by datagram."""
    senders = sender if isinstance(sender, list) else itertools.repeat(sender)
    packets = [
        make_ip_packet(address, 17, struct.pack(">4H", port, 2, 8 + len(datagram), 0) + datagram)
        for datagram, (address, port) in zip(datagrams, senders)]
    path.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101) + b"".join(
        struct.pack("<4I", 1_700_000_000 + first_second, index, len(packet), len(packet)) + packet
        for index, packet in enumerate(packets)))
    return path


def make_ipfix_message(sequence, *sets):
    body = b"".join(struct.pack(">HH", set_id, 4 + len(data)) + data for set_id, data in sets)
    return struct.pack(">HHIII", 10, 16 + len(body), 0, sequence, 1) + body


def make_ipfix_messages(indexes, has_rate=True):
    """Message 0 has the templates and the rate. Each later one has one sample."""
    sets = [(2, struct.pack(">4H", 256, 1, 313, 20)), (3, struct.pack(">5H", 257, 1, 1, 34, 4)),
            (257, struct.pack(">I", RATE * has_rate))]
    return [make_ipfix_message(index, *([(256, make_ip_packet(index))] if index else sets))
            for index in indexes]


def read_counts(cluster, valid_count):
    def get_feed_status():
        return cluster.api.get_status()["feeds"][0]

    wait_until(lambda: get_feed_status().get("valid_packets", 0) >= valid_count)
    status = get_feed_status()
    return [status[name]
            for name in ("valid_packets", "sampling_rate", "lost_packets", "unknown_losses")]


def analyze_samples(path, *options):
    return json.loads(run_trafmat("analyze", "--real-addresses", "--input-format", "ipfix",
                                  *options, path).stdout)


def test_rotated_files_are_one_stream(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    directory = tmp_path / "captures"
    directory.mkdir()
    # Message 9 is late, and 20 to 22 are missing. The names are in reverse order.
    for index, indexes in enumerate([[*range(9), 10], [9, *range(11, 20)], range(23, 31)]):
        write_capture(directory / f"{9 - index}.pcap", make_ipfix_messages(indexes), index)
    for _ in range(2):
        run_collect(cluster, "--input-format", "ipfix", directory)
        assert read_counts(cluster, 27) == [27, RATE, 3, 0]
    report = analyze_samples(directory, "--format", "json")
    assert (report["represented_packets"], report["lost_packets"]) == (27 * RATE, 3)


def test_analyze_does_not_state_an_unknown_rate(tmp_path):
    path = write_capture(tmp_path / "a.pcap", make_ipfix_messages(range(6), has_rate=False))
    for option in ("--format", "--export"):
        report = analyze_samples(path, option, "json")
        assert (report["valid_packets"], report["sampling_rate"]) == (5, None)


def test_analyze_states_the_sampling_of_a_selection_and_an_export(tmp_path):
    path = write_capture(tmp_path / "a.pcap", make_ipfix_messages([0, 1, 2, 5]))
    report = analyze_samples(path, "--format", "json", "--sources", "0.0.0.1")
    assert (report["valid_packets"], report["represented_packets"]) == (1, RATE)
    description = analyze_samples(path, "--export", "json")
    assert (description["sampling_rate"], description["lost_packets"]) == (RATE, 2)


def test_gap_is_stated_once_if_the_next_file_comes_later(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    paths = [write_capture(tmp_path / f"{index}.pcap", make_ipfix_messages(indexes), index)
             for index, indexes in enumerate([[0, 1, 2, 5], range(6, 100)])]
    for file_count, valid_count in ((1, 3), (2, 97)):
        run_collect(cluster, "--input-format", "ipfix", *paths[:file_count])
        assert read_counts(cluster, valid_count) == [valid_count, RATE, 2, 0]


def test_loss_before_the_first_sample_is_in_samples(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    # Flow samples without a record.
    path = write_capture(tmp_path / "a.pcap", [
        struct.pack(">17I", 5, 1, 1, 0, index, index, 1, 1, 32, index, 1, RATE, 0, 0, 1, 2, 0)
        for index in range(5)])
    report = json.loads(run_collect(cluster, "--input-format", "sflow", path).stdout)
    assert report["lost_packets"] == 5


def test_runs_thin_independently(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    path = write_capture(tmp_path / "a.pcap", [b""] * 20_000)
    # Each count has a standard deviation of 70, so 8 equal ones have a probability below 1e-15.
    counts = {json.loads(run_collect(cluster, "--replay", "--sampling-rate", 2, path).stdout)[
        "valid_packets"] for _ in range(8)}
    assert len(counts) > 1


def make_sflow_datagram(index):
    """The packet enters at port 1 and leaves at port 2. Every third sample is of the ingress."""
    port = 1 if index % 3 == 2 else 2
    sequence = index // 3 if port == 1 else index - index // 3
    return struct.pack(">23I", 5, 1, 1, 0, index, index, 1, 1, 76, sequence, port, RATE, 0, 0, 1, 2,
                       1, 1, 36, 11, 20, 0, 20) + make_ip_packet(index)


def test_file_resumes_after_its_predecessor_is_deleted(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, feed_count=1)
    first = write_capture(tmp_path / "0.pcap", map(make_sflow_datagram, range(2, 30)))
    second = write_capture(tmp_path / "1.pcap", map(make_sflow_datagram, range(30, 60)), 1)
    run_collect(cluster, "--input-format", "sflow", first, second)
    assert read_counts(cluster, 20) == [20, RATE, 0, 0]
    # Alone, the second file does not show that its first egress samples are repeats.
    write_capture(second, map(make_sflow_datagram, range(30, 90)), 1)
    for expected_count in (10, 0):
        report = json.loads(run_collect(cluster, "--input-format", "sflow", second).stdout)
        assert report["valid_packets"] == expected_count
    assert read_counts(cluster, 30) == [30, RATE, 0, 0]
