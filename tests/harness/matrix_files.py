"""Reads the export formats without product code, as arrays of (source, destination, packets)."""

import ctypes
import functools
import io
import json
import socket
import struct
import tarfile

import numpy as np

LINK = np.dtype([("source", "<u4"), ("destination", "<u4"), ("packets", "<u8")])


def stack_links(sources, destinations, packets):
    return np.column_stack([part.astype(np.uint64) for part in (sources, destinations, packets)])


def convert_records(records):
    def parse_address(text):
        return int.from_bytes(socket.inet_pton(socket.AF_INET, text), "big")

    links = [(parse_address(source), parse_address(destination), int(packets))
             for source, destination, packets in records]
    return np.array(links, np.uint64).reshape(-1, 3)


def read_delimited(data, delimiter):
    header, *records = [line.split(delimiter) for line in data.decode().splitlines()]
    assert header == ["source", "destination", "packets"]
    return convert_records(records)


def read_json(data):
    document = json.loads(data)
    assert document["unique_links"] == len(document["links"])
    return convert_records([link[name] for name in LINK.names] for link in document["links"])


def read_mtx(data):
    banner, numbers = data.split(b"\n", 1)
    assert banner == b"%%MatrixMarket matrix coordinate integer general"
    rows = np.array([int(number) for number in numbers.split()], np.uint64).reshape(-1, 3)
    assert list(rows[0]) == [2**32, 2**32, len(rows) - 1]
    return rows[1:] - np.array([1, 1, 0], np.uint64)


def read_binary_links(data):
    magic, version, description_size, link_count = struct.unpack_from("<8sIIQ", data)
    links = np.frombuffer(data[24 + description_size:], LINK)
    assert (magic, version, description_size % 8, link_count) == (b"TRAFLINK", 1, 0, len(links))
    assert json.loads(data[24:24 + description_size])["valid_packets"] == links["packets"].sum()
    return stack_links(*(links[name] for name in LINK.names))


@functools.cache
def load_graphblas():
    library = ctypes.CDLL("libgraphblas.so")
    assert library.GrB_init(0) == 0
    return library


def read_grb(data, type_name="GrB_UINT64"):
    library = load_graphblas()
    matrix, count = ctypes.c_void_p(), ctypes.c_uint64()
    assert library.GrB_Matrix_deserialize(
        ctypes.byref(matrix), ctypes.c_void_p.in_dll(library, type_name), data,
        ctypes.c_uint64(len(data))) == 0
    for get_dimension in (library.GrB_Matrix_nrows, library.GrB_Matrix_ncols):
        assert (get_dimension(ctypes.byref(count), matrix), count.value) == (0, 2**32)
    # At print level 0 this only validates the matrix.
    assert library.GxB_Matrix_fprint(matrix, b"matrix", 0, None) == 0
    assert library.GrB_Matrix_nvals(ctypes.byref(count), matrix) == 0
    columns = [np.zeros(count.value, np.uint64) for _ in range(3)]
    assert library.GrB_Matrix_extractTuples_UINT64(
        *(column.ctypes for column in columns), ctypes.byref(count), matrix) == 0
    library.GrB_Matrix_free(ctypes.byref(matrix))
    return stack_links(*columns)


def read_archive(data):
    """Returns one array per member."""
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        members = archive.getmembers()
        assert archive.getnames() == [f"{index}.grb" for index in range(len(members))]
        return [read_grb(archive.extractfile(member).read(), "GrB_UINT32") for member in members]


READERS = {
    "csv": functools.partial(read_delimited, delimiter=","),
    "table": functools.partial(read_delimited, delimiter=None),
    "json": read_json,
    "mtx": read_mtx,
    "links": read_binary_links,
    "grb": read_grb,
}
