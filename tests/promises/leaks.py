"""Searches the servers' files for real addresses and the key."""

import base64
import ipaddress

from promises.operators import MAPPED_LINK_COUNT


def list_forbidden_patterns(traffic, key):
    """Four bytes would match by chance, so binary patterns have both addresses of a heavy link."""
    links = zip(traffic.sources[:MAPPED_LINK_COUNT].tolist(), traffic.destinations.tolist())
    source, destination = map(ipaddress.IPv4Address, max(
        links, key=lambda link: len(set(b"".join(address.to_bytes(4) for address in link)))))
    return {
        "a link in network order": source.packed + destination.packed,
        "a link as in a .hdr record": source.packed[::-1] + destination.packed[::-1],
        "a link as a 64-bit integer": destination.packed[::-1] + source.packed[::-1],
        "an address as text": str(source).encode(),
        "the key": key[:15],
        "the key in hexadecimal": key[:15].hex().encode(),
        "the key in Base64": base64.b64encode(key[:15])}


def record_leaks(history, paths, traffic, key):
    patterns = list_forbidden_patterns(traffic, key)
    leaks, byte_count = [], 0
    for path in paths:
        try:
            content = path.read_bytes()
        except FileNotFoundError:  # After a timeout, a backup can still be running.
            continue
        byte_count += len(content)
        leaks += [f"{path} has {name}" for name, pattern in patterns.items() if pattern in content]
    history.record_event("leak_search", searched_bytes=byte_count, leaks=leaks)
