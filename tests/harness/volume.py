"""Traffic with lengths and ports, and its expected answers, computed without any product code."""

import ipaddress
import struct

import numpy as np
from harness.reference import (
    HEADER, anonymize_addresses, compute_metrics, make_headers, rank_addresses, select_cut)

HDRX = np.dtype([*HEADER.descr, ("version", "u1"), ("flags", "u1"), ("protocol", "u1"),
                 ("source_port", "<u2"), ("destination_port", "<u2"), ("length", "<u4")])
LACKS_PORTS, LACKS_SERVICE = 1, 2
HIGH_PORTS = "32768-65535"
PORT_PROTOCOLS = [6, 17, 33, 132, 136]


def make_records(seed, count, max_length=1500, invalid_share=0.01):
    """As make_headers. An address's rank by bytes differs from that by packets."""
    generator = np.random.default_rng(seed)
    headers = make_headers(seed, count, invalid_share)
    records = np.zeros(count, HDRX)
    for name in HEADER.names:
        records[name] = headers[name]
    records["version"] = 1
    records["flags"] = (generator.random(count) < 0.05) * LACKS_PORTS
    records["protocol"] = generator.choice([6, 6, 17, 1], count)
    records["source_port"] = generator.choice([0, 53, 443, 32767], count)
    records["destination_port"] = generator.integers(32767, 65536, count)
    records["length"] = 24 + generator.integers(0, max_length - 24, count) // (
        1 + records["source"] % 7 * 4)
    return records


def convert_to_headers(records):
    return records[list(HEADER.names)].astype(HEADER)


def make_ip_packet(record):
    """Returns the first 24 bytes."""
    fragment_offset = 185 if record["flags"] == LACKS_PORTS else 0
    return struct.pack(">BxH2xHxB2xIIHH", 0x45, record["length"], fragment_offset,
                       record["protocol"], record["source"], record["destination"],
                       record["source_port"], record["destination_port"])


def make_capture(records, seconds=1_700_000_000):
    return struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 24, 101) + b"".join(
        struct.pack("<4I", seconds, index, 24, record["length"]) + make_ip_packet(record)
        for index, record in enumerate(records))


def send_records(api, feed, records, begin=0, batch_size=100_003):
    for sequence in range(begin, len(records), batch_size):
        response = post_records(api, feed, sequence, records[sequence:sequence + batch_size])
        assert response.status == 200, response.body


def post_records(api, feed, first_sequence, records):
    target = f"/v1/feeds/{feed}/batches?format=hdrx&first_sequence={first_sequence}"
    return api.request("POST", target, records.tobytes())


def anonymize_records(key, records):
    """Returns the valid ones."""
    valid = records[records["status"] == 0]
    for name in ("source", "destination"):
        valid[name] = anonymize_addresses(key, valid[name])
    return valid


def select_prefix(records, name, prefix):
    network = ipaddress.ip_network(prefix, strict=False)
    return records[(records[name] >= int(network[0])) & (records[name] <= int(network[-1]))]


def compute_byte_metrics(anonymized, top=10):
    return {"valid_bytes": anonymized["length"].sum(dtype=np.uint64),
            "top_sources": rank_addresses(anonymized["source"], anonymized["length"], top),
            "top_destinations": rank_addresses(
                anonymized["destination"], anonymized["length"], top)}


def check_byte_answer(answer, key, records_by_feed, top=10):
    records = select_cut(answer, records_by_feed)
    expected = compute_metrics(key, records, top)
    expected |= compute_byte_metrics(anonymize_records(key, records), top)
    del expected["unique_sources"], expected["unique_destinations"]
    assert {name: answer[name] for name in expected} == expected


def rank_services(records, weight, top=10):
    no_port, high_port = 2**16 - 2, 2**16 - 1
    has_ports = (records["flags"] == 0) & np.isin(records["protocol"], PORT_PROTOCOLS)
    keys = records["protocol"].astype(np.int64)
    for name in ("source_port", "destination_port"):
        ports = np.where(records[name] < 32768, records[name], high_port)
        keys = keys << 16 | np.where(has_ports, ports, no_port)
    distinct, inverse = np.unique(keys, return_inverse=True)
    totals = {"packets": np.bincount(inverse), "bytes": np.bincount(inverse, records["length"])}
    names = {no_port: None, high_port: HIGH_PORTS}
    services = []
    for index in np.argsort(-totals[weight], kind="stable")[:top]:
        protocol, *ports = struct.unpack(">3xBHH", struct.pack(">q", distinct[index]))
        services.append({"protocol": protocol, "source_port": names.get(ports[0], ports[0]),
                         "destination_port": names.get(ports[1], ports[1]),
                         **{unit: int(values[index]) for unit, values in totals.items()}})
    return services


def check_drill_down(answer, key, records_by_feed, top=10):
    records = anonymize_records(key, select_cut(answer, records_by_feed))
    weight = answer.get("weight", "packets")
    for direction, member, peer in [("sent", "source", "destination"),
                                    ("received", "destination", "source")]:
        selected = select_prefix(records, member, answer["address"])
        assert answer[f"{direction}_bytes"] == selected["length"].sum(dtype=np.uint64)
        assert answer["top_services"][direction] == rank_services(selected, weight, top)
        assert answer[f"top_{peer}s"] == rank_addresses(
            selected[peer], selected["length"] if weight == "bytes" else None, top)
