"""`analyze --from` and `--to`."""

import json
import struct

import pytest
from harness.processes import run_trafmat
from system.capture.test_capture_input import make_pcap
from system.sampling.test_sampled_captures import (
    RATE, make_ip_packet, make_ipfix_message, make_ipfix_messages, make_sflow_datagram,
    write_capture)


def format_offset(microseconds):
    """Returns the time that many microseconds after the captures' first second."""
    return f"2023-11-14T22:13:20.{microseconds:06}Z"


def list_links(path, *options):
    """Returns the source and the destination of each link, as integers."""
    output = run_trafmat("analyze", "--real-addresses", "--export=mtx", *options, path).stdout
    rows = [line.split() for line in output.splitlines() if not line.startswith("%")][1:]
    return [(int(row[0]) - 1, int(row[1]) - 1) for row in rows]


@pytest.mark.parametrize("begin, end", [(100, 200), (None, 1), (999, None), (500, 501)])
def test_period_selects_the_packets_of_an_unordered_capture(tmp_path, begin, end):
    path = tmp_path / "input.pcap"
    path.write_bytes(make_pcap(index * 7 % 3000 for index in range(3000)))
    options = [f"--{name}={format_offset(1000 * milliseconds)}"
               for name, milliseconds in [("from", begin), ("to", end)] if milliseconds]
    expected = list(range(3 * (begin or 0), 3 * (end or 1000)))

    assert sorted(destination for _, destination in list_links(path, *options)) == expected
    report = json.loads(run_trafmat(
        "analyze", "--format=json", "--weight=bytes", *options, path).stdout)
    assert (report["total_packets"], report["valid_bytes"]) == (len(expected), 20 * len(expected))


def make_messages_with_a_late_rate():
    """As make_ipfix_messages, but the last message states the rate."""
    return [make_ipfix_message(0, (2, struct.pack(">4H", 256, 1, 313, 20))),
            *(make_ipfix_message(index - 1, (256, make_ip_packet(index)))
              for index in range(1, 30)),
            make_ipfix_message(29, (3, struct.pack(">5H", 257, 1, 1, 34, 4)),
                               (257, struct.pack(">I", RATE)))]


@pytest.mark.parametrize("input_format, datagrams", [
    ("ipfix", make_ipfix_messages(range(30))), ("ipfix", make_messages_with_a_late_rate()),
    ("sflow", [make_sflow_datagram(index) for index in range(30)]),
], ids=["early_rate", "late_rate", "sflow"])
def test_samples_use_the_templates_and_rates_outside_the_period(tmp_path, input_format, datagrams):
    path = write_capture(tmp_path / "input.pcap", datagrams)
    options = ["--input-format", input_format]
    all_links = list_links(path, *options)
    options += ["--from", format_offset(10), "--to", format_offset(20)]

    assert list_links(path, *options) == [link for link in all_links if 10 <= link[0] < 20]
    report = json.loads(run_trafmat("analyze", "--format=json", *options, path).stdout)
    assert report["represented_packets"] == report["valid_packets"] * RATE > 0
    assert not report.get("lost_packets") and not report.get("unknown_losses")


@pytest.mark.parametrize("name, options, message", [
    ("input.hdr", ["--from=-1h"], "no timestamps"), ("input.pcap", ["--to=noon"], "RFC 3339"),
    ("input.pcap", ["--from=-1h", "--to=-2h"], "must precede")])
def test_unusable_period_is_refused(tmp_path, name, options, message):
    (tmp_path / name).write_bytes(make_pcap(range(3)) if name.endswith("pcap") else bytes(9))
    result = run_trafmat("analyze", *options, tmp_path / name, check=False)
    assert result.returncode != 0 and message in result.stderr
