"""Writes VERSION-inputs.tar.xz: a data directory, and the files that this version collected.

Run it once per release:
PYTHONPATH=tests:python/src /usr/bin/python3 tests/compatibility/collected_inputs.py
"""

import contextlib
import fcntl
import shutil
import struct
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from compatibility.write_fixture import FIXTURE_DIRECTORY, select_member
from harness.cluster import Cluster
from harness.collection import run_collect
from harness.processes import TIMEOUT_SECONDS, read_version, start_trafmat, wait_until
from harness.reference import make_headers

# A .hdr file is identified by its path or its inode, and an archive can preserve only the path.
HDR_DIRECTORY = Path("/tmp/trafmat-collected-inputs")
FIRST_SECOND = 1_700_000_000
RAW_IP, ETHERNET = 101, 1
# VLAN, PBB, MACsec, VN-Tag, MPLS, a pseudowire, PPPoE and TRILL. 0.1.0 decoded only some of them.
LINK_HEADERS = [bytes(12) + bytes.fromhex(text) for text in [
    "8100 0001 0800", "88e7 00000001 000000000000 000000000000 0800", "88e5 0000 00000001 0800",
    "8926 00000000 0800", "8847 00001140", "8847 00001140 00000000 000000000000 000000000000 0800",
    "8864 1100 0001 0016 0021", "22f3 0000 0000 0000 000000000000 000000000000 0800"]]


def make_ip_packet(source, protocol=0, payload=b""):
    return struct.pack(">BxH5xB2xII", 0x45, 20 + len(payload), protocol, source, 1) + payload


def make_udp_packet(port, payload):
    return make_ip_packet(1, 17, struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload)


def make_ethernet_frame(index):
    return LINK_HEADERS[index % len(LINK_HEADERS)] + make_ip_packet(index)


def make_vxlan_packet(index):
    return make_udp_packet(4789, b"\x08" + bytes(19) + b"\x08\x00" + make_ip_packet(index))


def make_sflow_packet(index):
    """Has one sample at the rate 1."""
    return make_udp_packet(6343, struct.pack(
        ">24I", 5, 1, 1, 0, index + 1, index, 1, 1, 76, index + 1, 1, 1, 0, 0, 1, 2, 1, 1, 36, 11,
        1500, 4, 20, 0x45000014) + struct.pack(">4I", 0, 0, index, 1))


def make_ipfix_packet(index):
    """Has one sample. Only packets 0 and 150 have the template and the rate."""
    sets = [(2, struct.pack(">4H", 256, 1, 313, 20)), (3, struct.pack(">5H", 257, 1, 1, 34, 4)),
            (257, struct.pack(">I", 1))] * (index in (0, 150)) + [(256, make_ip_packet(index))]
    body = b"".join(struct.pack(">HH", set_id, 4 + len(data)) + data for set_id, data in sets)
    sequence = index + (index > 0) + (index > 150)
    return make_udp_packet(4739, struct.pack(">HHIII", 10, 16 + len(body), 0, sequence, 1) + body)


def write_capture(path, indexes, make_packet=make_ip_packet, first_second=FIRST_SECOND,
                  link_type=RAW_IP, has_nanoseconds=False):
    """Every three packets share a timestamp. An existing file keeps its inode."""
    magic, scale, offset = (0xA1B23C4D, 10**6, 7) if has_nanoseconds else (0xA1B2C3D4, 1000, 0)
    content = struct.pack("<IHH4I", magic, 2, 4, 0, 0, 65535, link_type)
    for index in indexes:
        packet = make_packet(index)
        second, millisecond = divmod(index // 3, 1000)
        content += struct.pack("<4I", first_second + second, millisecond * scale + offset,
                               len(packet), len(packet)) + packet
    path.write_bytes(content)
    return path


def write_ethernet_capture(path, indexes):
    return write_capture(path, indexes, make_ethernet_frame, link_type=ETHERNET,
                         has_nanoseconds=True)


def write_capture_with_drops(path, drop_counts):
    """Writes pcapng. Each count is the total of a statistics block that follows 100 packets."""
    def make_block(block_type, body):
        length = struct.pack("<I", len(body) + 12)
        return struct.pack("<I", block_type) + length + body + length

    blocks = [make_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)),
              make_block(1, struct.pack("<HHI", RAW_IP, 0, 0))]
    for number, drop_count in enumerate(drop_counts):
        for index in range(100 * number, 100 * number + 100):
            timestamp = divmod(FIRST_SECOND * 10**6 + index, 1 << 32)
            blocks.append(make_block(
                6, struct.pack("<5I", 0, *timestamp, 20, 20) + make_ip_packet(index)))
        blocks.append(make_block(5, struct.pack("<3IHHQ", 0, 0, 0, 5, 8, drop_count)))
    path.write_bytes(b"".join(blocks))
    return path


def make_hdr_content(count, seed=1):
    return make_headers(seed, 6000, invalid_share=0)[:count].tobytes()


def get_feed_status(cluster, feed):
    return cluster.api.get_status()["feeds"][feed]


def follow_directory(cluster, feed, directory, valid_count, *options):
    """Stops the follower once the feed has valid_count packets."""
    log_path = directory.with_suffix(".log")
    follower = start_trafmat("collect", "--cluster", cluster.cluster_file, "--feed", feed,
                             *options, "--follow", directory, log_path=log_path)
    try:
        wait_until(lambda: get_feed_status(cluster, feed).get("valid_packets", 0) >= valid_count
                   or follower.poll() is not None)
        follower.terminate()
        assert follower.wait(TIMEOUT_SECONDS) == 0, log_path.read_text()
    finally:
        follower.kill()


@contextlib.contextmanager
def lock_hdr_directory():
    """Yields HDR_DIRECTORY, empty."""
    with open(HDR_DIRECTORY.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        shutil.rmtree(HDR_DIRECTORY, ignore_errors=True)
        HDR_DIRECTORY.mkdir()
        try:
            yield HDR_DIRECTORY
        finally:
            shutil.rmtree(HDR_DIRECTORY)


def collect_growing_capture(cluster, feed, directory):
    """Leaves two cursors of 0.pcap, and more inputs than one checkpoint lists."""
    run_collect(cluster, write_capture(directory / "0.pcap", range(500)), feed=feed)
    for number in range(1, 21):
        path = write_capture(directory / f"{number}.pcap", range(10),
                             first_second=FIRST_SECOND - number)
        run_collect(cluster, path, feed=feed)
    run_collect(cluster, write_capture(directory / "0.pcap", range(1000)), feed=feed)


def collect_ethernet_capture(cluster, feed, directory):
    run_collect(cluster, write_ethernet_capture(directory / "0.pcap", range(1000)), feed=feed)


def collect_hdr_file(cluster, feed, _):
    with lock_hdr_directory() as directory:
        (directory / "0.hdr").write_bytes(make_hdr_content(5000))
        run_collect(cluster, directory / "0.hdr", feed=feed)


def collect_piped_capture(cluster, feed, directory):
    path = write_capture(directory / "0.pcap", range(1000))
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as producer:
        run_collect(cluster, "-", feed=feed, stdin=producer.stdout)


def collect_tunnel_capture(cluster, feed, directory):
    path = write_capture(directory / "0.pcap", range(100), make_vxlan_packet)
    run_collect(cluster, "--decapsulate", path, feed=feed)


def follow_running_capture(cluster, feed, directory):
    """Follows a batch, which has no cursor. Each rotation divides the packets of a timestamp."""
    cluster.api.send_headers(feed, make_headers(2, 1000, invalid_share=0))
    first_second = int(time.time()) - 5
    (directory.parent / "first-second").write_text(str(first_second))
    for number in range(3):
        write_capture(directory / f"{number}.pcap", range(100 * number, 100 * number + 100),
                      first_second=first_second)
    follow_directory(cluster, feed, directory, 1300)


def collect_samples(cluster, feed, directory, input_format, make_packet):
    for number in range(2):
        write_capture(directory / f"{number}.pcap", range(100 * number, 100 * number + 100),
                      make_packet)
    run_collect(cluster, "--input-format", input_format, directory, feed=feed)


def collect_sflow(cluster, feed, directory):
    collect_samples(cluster, feed, directory, "sflow", make_sflow_packet)


def collect_ipfix(cluster, feed, directory):
    collect_samples(cluster, feed, directory, "ipfix", make_ipfix_packet)


def collect_capture_with_drops(cluster, feed, directory):
    run_collect(cluster, write_capture_with_drops(directory / "0.pcap", [5, 12]), feed=feed)


def collect_with_changed_options(cluster, feed, directory):
    for count, options in [(50, ["--decapsulate"]), (100, [])]:
        path = write_capture(directory / "0.pcap", range(count), make_vxlan_packet)
        run_collect(cluster, *options, path, feed=feed)


def follow_samples_with_an_open_gap(cluster, feed, directory):
    write_capture(directory / "0.pcap", [*range(90), *range(95, 100)], make_sflow_packet)
    follow_directory(cluster, feed, directory, 95, "--input-format=sflow")


# The first release that can run each scenario. Its index is its feed, so only append to it.
SCENARIOS = {
    collect_growing_capture: "0.1.0", collect_ethernet_capture: "0.1.0", collect_hdr_file: "0.1.0",
    collect_piped_capture: "0.1.0", collect_tunnel_capture: "0.2.0",
    follow_running_capture: "0.2.0", collect_sflow: "0.2.0", collect_ipfix: "0.2.0",
    collect_capture_with_drops: "0.2.0", collect_with_changed_options: "0.3.0",
    follow_samples_with_an_open_gap: "0.3.0"}


def supports_scenario(version, scenario):
    return list(map(int, version.split("."))) >= list(map(int, SCENARIOS[scenario].split(".")))


def get_scenario_feed(scenario):
    """A scenario that is in no archive uses feed 0."""
    return list(SCENARIOS).index(scenario) if scenario in SCENARIOS else 0


def run_scenarios(directory, scenarios):
    """Leaves `cluster` and `inputs` in the directory. Uses the binary of harness.processes."""
    cluster = Cluster(directory / "cluster")
    cluster.start("--nodes", 1, "--feeds", len(SCENARIOS))
    try:
        for scenario in scenarios:
            input_directory = directory / "inputs" / scenario.__name__
            input_directory.mkdir(parents=True)
            scenario(cluster, get_scenario_feed(scenario), input_directory)
    finally:
        cluster.stop()


def write_archive(directory):
    version = read_version()
    run_scenarios(directory, [name for name in SCENARIOS if supports_scenario(version, name)])
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}-inputs.tar.xz", "x:xz") as archive:
        for name in ["cluster", "inputs"]:
            archive.add(directory / name, name, filter=select_member)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
