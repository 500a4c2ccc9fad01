"""Test traffic and its expected answers, computed without any product code."""

import ipaddress

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

HEADER = np.dtype([("source", "<u4"), ("destination", "<u4"), ("status", "u1")])


def make_headers(seed, count, invalid_share=0.01):
    """Heavy-tailed traffic. Different seeds share links, and both extreme addresses occur."""
    generator = np.random.default_rng(seed)
    headers = np.zeros(count, HEADER)
    headers["source"] = (generator.zipf(1.3, count) - 1) * 2654435761 % 2**32
    headers["destination"] = ~((generator.zipf(1.3, count) - 1) * 2246822519) % 2**32
    headers["status"] = (generator.random(count) < invalid_share) * generator.integers(1, 9, count)
    return headers


def anonymize_addresses(key, addresses):
    encrypt = Cipher(algorithms.AES(key[:16]), modes.ECB()).encryptor().update
    pad = np.frombuffer(encrypt(key[16:]), ">u4")
    distinct, inverse = np.unique(addresses, return_inverse=True)
    blocks = np.tile(pad, (len(distinct), 1))
    pseudonyms = distinct.astype(np.uint64)
    for bit in range(32):
        pad_mask = np.uint32(0xFFFFFFFF >> bit)
        blocks[:, 0] = (distinct & ~pad_mask) | (pad[0] & pad_mask)
        flips = np.frombuffer(encrypt(blocks.tobytes()), np.uint8)[::16] >> 7
        pseudonyms ^= flips.astype(np.uint64) << np.uint64(31 - bit)
    return pseudonyms[inverse]


def compute_links(key, headers):
    """Returns the sorted sources, destinations and packet counts of the valid headers."""
    valid = headers[headers["status"] == 0]
    keys = anonymize_addresses(key, valid["source"]) << np.uint64(32)
    keys |= anonymize_addresses(key, valid["destination"])
    links, packets = np.unique(keys, return_counts=True)
    return links >> np.uint64(32), links & np.uint64(0xFFFFFFFF), packets


def rank_addresses(addresses, weights, top):
    distinct, inverse = np.unique(addresses, return_inverse=True)
    totals = np.bincount(inverse, weights).astype(np.int64)
    return [
        {"address": str(ipaddress.IPv4Address(int(distinct[index]))), "value": int(totals[index])}
        for index in np.argsort(-totals, kind="stable")[:top]
    ]


def compute_metrics(key, headers, top=10):
    sources, destinations, packets = compute_links(key, headers)
    return {
        "valid_packets": packets.sum(),
        "unique_links": len(packets),
        "max_link_packets": packets.max(initial=0),
        "unique_sources": len(np.unique(sources)),
        "unique_destinations": len(np.unique(destinations)),
        "top_sources": rank_addresses(sources, packets, top),
        "top_destinations": rank_addresses(destinations, packets, top),
        "top_fan_out": rank_addresses(sources, None, top),
        "top_fan_in": rank_addresses(destinations, None, top),
    }


def select_cut(answer, headers_by_feed):
    """Returns the valid headers of the cut that `answer` states, after checking its ranges."""
    parts = []
    for window in answer["windows"]:
        headers = headers_by_feed[window["feed"]]
        sequences = np.flatnonzero(headers["status"] == 0)
        begin, end = window["valid_begin"], window["valid_end"]
        if "level" in answer:
            assert begin == window["index"] << answer["level"]
            assert window["sequence_begin"] == (sequences[begin - 1] + 1 if begin else 0)
        assert np.searchsorted(sequences, window["sequence_begin"]) == begin
        assert np.searchsorted(sequences, window["sequence_end"]) == end
        if answer["state"] == "sealed" and "level" in answer:
            assert end - begin == 1 << answer["level"]
            assert window["sequence_end"] == sequences[end - 1] + 1
        parts.append(headers[sequences[begin:end]])
    return np.concatenate(parts)


def check_answer(answer, key, headers_by_feed, top=10, all_metrics=False):
    expected = compute_metrics(key, select_cut(answer, headers_by_feed), top)
    if not all_metrics:
        del expected["unique_sources"], expected["unique_destinations"]
    assert {name: answer[name] for name in expected} == expected
