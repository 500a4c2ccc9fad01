"""The links of a cut, and their conversion to pandas and SciPy."""

import functools
import json
import struct
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .answers import CutTotals
from .errors import TrafmatError

if TYPE_CHECKING:
    import pandas
    import scipy.sparse

LINK_DTYPE = np.dtype([("source", "<u4"), ("destination", "<u4"), ("packets", "<u8")])
_RECORD_DTYPES = {1: LINK_DTYPE, 2: np.dtype([*LINK_DTYPE.descr, ("bytes", "<u8")])}  # By version.
_PREAMBLE = struct.Struct("<8sIIQ")
_READ_SIZE_BYTES = 1 << 17


class LabeledMatrix(NamedTuple):
    """`packets[i, j]` counts the packets from `sources[i]` to `destinations[j]`.

    The labels are dotted quads in increasing numeric order.
    """

    packets: "scipy.sparse.csr_array"
    sources: NDArray[np.object_]
    destinations: NDArray[np.object_]


@functools.cache
def _format_octet_pairs(suffix: str) -> NDArray[np.object_]:
    return np.array([f"{value >> 8}.{value & 255}{suffix}" for value in range(1 << 16)], object)


def _label_addresses(addresses: NDArray[np.uint32]) -> tuple[NDArray[Any], NDArray[np.object_]]:
    """Returns an index for each address, and the distinct dotted quads that they select."""
    distinct, indexes = np.unique(addresses, return_inverse=True)
    high_parts, low_parts = _format_octet_pairs("."), _format_octet_pairs("")
    return indexes, high_parts[distinct >> 16] + low_parts[distinct & 0xFFFF]


@dataclass(frozen=True, eq=False)
class Links:
    """Parallel arrays ordered by source, then destination. Addresses are numeric pseudonyms."""

    cut: CutTotals
    sources: NDArray[np.uint32]
    destinations: NDArray[np.uint32]
    packets: NDArray[np.uint64]
    bytes: NDArray[np.uint64] | None = None  # With weight="bytes".

    def __len__(self) -> int:
        return len(self.packets)

    def to_dataframe(self) -> "pandas.DataFrame":
        """Returns source and destination, as categorical dotted quads, packets and any bytes."""
        import pandas

        return pandas.DataFrame({
            "source": pandas.Categorical.from_codes(*_label_addresses(self.sources)),
            "destination": pandas.Categorical.from_codes(*_label_addresses(self.destinations)),
            "packets": self.packets.astype(np.int64),
            **({} if self.bytes is None else {"bytes": self.bytes.astype(np.int64)}),
        })

    def to_sparse(self, *, square: bool = False) -> LabeledMatrix:
        """Returns an int64 matrix of the addresses that occur.

        With `square`, both axes have the same labels, as graph algorithms require.
        """
        import scipy.sparse

        if square:
            indexes, sources = _label_addresses(np.concatenate([self.sources, self.destinations]))
            rows, columns, destinations = indexes[:len(self)], indexes[len(self):], sources
        else:
            rows, sources = _label_addresses(self.sources)
            columns, destinations = _label_addresses(self.destinations)
        if max(len(sources), len(destinations)) < 2**31:
            # scipy.sparse.csgraph refuses 64-bit indexes in some versions.
            rows, columns = rows.astype(np.int32), columns.astype(np.int32)
        packets = scipy.sparse.csr_array((self.packets.astype(np.int64), (rows, columns)),
                                         shape=(len(sources), len(destinations)))
        return LabeledMatrix(packets, sources, destinations)


def _read_bytes(stream: BinaryIO, size: int) -> NDArray[np.uint8]:
    buffer = np.empty(size, np.uint8)
    offset = 0
    while offset < size:
        part = stream.read(min(size - offset, _READ_SIZE_BYTES))
        if not part:
            raise TrafmatError(f"the export ends {size - offset} bytes early")
        buffer.data[offset:offset + len(part)] = part
        offset += len(part)
    return buffer


def parse_links(stream: BinaryIO) -> Links:
    """Reads an export with format=links to its end."""
    magic, version, description_size, link_count = _PREAMBLE.unpack(
        _read_bytes(stream, _PREAMBLE.size).data)
    if magic != b"TRAFLINK" or version not in _RECORD_DTYPES:
        raise TrafmatError(f"magic={magic!r} and version={version}, expected TRAFLINK, 1 or 2")
    cut = json.loads(_read_bytes(stream, description_size).tobytes())
    dtype = _RECORD_DTYPES[version]
    records = _read_bytes(stream, link_count * dtype.itemsize).view(dtype)
    if stream.read(1):
        raise TrafmatError(f"the export continues after link_count={link_count} links")
    return Links(cut, records["source"], records["destination"], records["packets"],
                 records["bytes"] if version == 2 else None)
