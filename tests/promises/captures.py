"""pcapng files of a stream's headers, with statistics blocks that record drops."""

import struct

import numpy as np
from harness.reference import HEADER

# A prime, so that drops fall at every position within windows and frames.
DROP_INTERVAL = 50_021
FINAL_DROP_COUNT = 1000
PACKET_BYTES = 20
RAW_IP_LINK_TYPE = 101
SYSTEM_DROPS_OPTION = 7
PACKET_BLOCK = np.dtype([
    ("type", "<u4"), ("length", "<u4"), ("interface", "<u4"), ("time_high", "<u4"),
    ("time_low", "<u4"), ("captured_length", "<u4"), ("wire_length", "<u4"), ("version", "u1"),
    ("service", "u1"), ("total_length", ">u2"), ("other_fields", "V8"), ("source", ">u4"),
    ("destination", ">u4"), ("trailer", "<u4")])


def list_drops(offset, count):
    """Returns (stream offset, packets dropped before it) for a file of those headers."""
    first = offset - offset % DROP_INTERVAL + DROP_INTERVAL
    return [*((position, position % 97 + 1)
              for position in range(first, offset + count, DROP_INTERVAL)),
            (offset + count, FINAL_DROP_COUNT)]


def make_block(block_type, body):
    return struct.pack(f"<II{len(body)}sI", block_type, len(body) + 12, body, len(body) + 12)


def make_packet_blocks(stream, begin, end):
    """An invalid header becomes an IPv6 packet, and a packet's time is its stream offset."""
    headers = np.frombuffer(stream.read_bytes(begin, end - begin), HEADER)
    blocks = np.zeros(len(headers), PACKET_BLOCK)
    blocks["type"] = 6
    blocks["length"] = blocks["trailer"] = PACKET_BLOCK.itemsize
    blocks["time_high"], blocks["time_low"] = divmod(np.arange(begin, end) + 1, 1 << 32)
    blocks["captured_length"] = blocks["wire_length"] = blocks["total_length"] = PACKET_BYTES
    blocks["version"] = np.where(headers["status"] == 0, 0x45, 0x60)
    blocks["source"], blocks["destination"] = headers["source"], headers["destination"]
    return blocks.tobytes()


def encode_capture(stream, begin, end, drops):
    """Returns a file of the headers [begin, end), with those of `drops` that follow one of them."""
    blocks = [make_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)),
              make_block(1, struct.pack("<HHI", RAW_IP_LINK_TYPE, 0, 0))]
    total = 0
    for offset, drop_count in drops:
        if begin < offset <= end:
            total += drop_count
            blocks += [make_packet_blocks(stream, begin, offset),
                       make_block(5, struct.pack("<12xHHQ4x", SYSTEM_DROPS_OPTION, 8, total))]
            begin = offset
    return b"".join([*blocks, make_packet_blocks(stream, begin, end)])
