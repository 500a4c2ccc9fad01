"""Packet headers in the .hdr and .hdrx formats."""

from ipaddress import IPv4Address

import numpy as np
from numpy.typing import ArrayLike, NDArray

HEADER_DTYPE = np.dtype([("source", "<u4"), ("destination", "<u4"), ("status", "u1")])
"""1.2.3.4 is 0x01020304. A header with a nonzero status is counted as skipped."""

HDRX_DTYPE = np.dtype([*HEADER_DTYPE.descr, ("version", "u1"), ("flags", "u1"), ("protocol", "u1"),
                       ("source_port", "<u2"), ("destination_port", "<u2"), ("length", "<u4")])
"""A header with its length and service; see add_details()."""

_LACKS_PORTS, _LACKS_SERVICE = 1, 2


def _check_integers(name: str, values: ArrayLike, maximum: int) -> NDArray[np.uint32]:
    array = np.asarray(values)
    if array.size and (array.dtype.kind not in "iu" or array.min() < 0 or array.max() > maximum):
        raise ValueError(f"{name} must hold integers in [0, {maximum}]")
    return array.astype(np.uint32, copy=False)


def _convert_addresses(name: str, values: ArrayLike) -> NDArray[np.uint32]:
    array = np.atleast_1d(values)
    if array.dtype.kind in "OU":
        try:
            return np.array([int(IPv4Address(value)) for value in array.tolist()], np.uint32)
        except ValueError:
            # The original message quotes what may be a real address.
            raise ValueError(f"{name} has a value that is not an IPv4 address") from None
    return _check_integers(name, array, 2**32 - 1)


def make_headers(sources: ArrayLike, destinations: ArrayLike,
                 statuses: ArrayLike = 0) -> NDArray[np.void]:
    """Returns an array of HEADER_DTYPE from integers or dotted quads. Scalars are broadcast."""
    arrays = (_convert_addresses("sources", sources),
              _convert_addresses("destinations", destinations),
              _check_integers("statuses", statuses, 255))
    columns = np.broadcast_arrays(*arrays)
    if columns[0].size > max(array.size for array in arrays):
        raise ValueError(
            f"the shapes {[array.shape for array in arrays]} of sources, destinations and statuses "
            f"would broadcast to {columns[0].shape}: pass one-dimensional or equally shaped arrays")
    headers = np.empty(columns[0].shape, HEADER_DTYPE)
    headers["source"], headers["destination"], headers["status"] = columns
    return headers


def add_details(headers: NDArray[np.void], lengths: ArrayLike, protocols: ArrayLike | None = None,
                source_ports: ArrayLike | None = None,
                destination_ports: ArrayLike | None = None) -> NDArray[np.void]:
    """Returns `headers` as an array of HDRX_DTYPE. `lengths` include the IP header.

    Scalars are broadcast. Set `flags` to 1 for the packets without ports, such as later fragments.
    """
    if (source_ports is None) != (destination_ports is None) or (
            protocols is None and source_ports is not None):
        raise ValueError("ports need protocols, source_ports and destination_ports")
    records = np.zeros(headers.shape, HDRX_DTYPE)
    for name in ("source", "destination", "status"):
        records[name] = headers[name]
    records["version"] = 1
    if source_ports is None:
        records["flags"] = _LACKS_SERVICE if protocols is None else _LACKS_PORTS
    for name, values, maximum in [("length", lengths, 2**24 - 1), ("protocol", protocols, 255),
                                  ("source_port", source_ports, 65535),
                                  ("destination_port", destination_ports, 65535)]:
        if values is not None:
            records[name] = _check_integers(f"{name}s", values, maximum)
    return records
