"""Reduces an export in the `links` format to what the history keeps of it."""

import hashlib
import json
import struct

import numpy as np

SIGNATURE = b"TRAFLINK"
FILE_HEADER = struct.Struct("<8sIIQ")
RECORD = np.dtype([("source", "<u4"), ("destination", "<u4"), ("packets", "<u8")])


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()


def summarize_export(body):
    """Returns the export's description, plus `record_count` and `record_digest`."""
    _, _, description_size, record_count = FILE_HEADER.unpack_from(body)
    records_begin = FILE_HEADER.size + description_size
    return json.loads(body[FILE_HEADER.size:records_begin]) | {
        "record_count": record_count, "record_digest": compute_digest(body[records_begin:])}
