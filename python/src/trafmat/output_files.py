"""The files that the client writes."""

import contextlib
import os
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO

_EXPORT_FORMATS = {"csv", "table", "json", "mtx", "grb", "links", "tar"}
_GENERIC_EXTENSIONS = {"", "dat", "out", "tmp", "txt"}
_REFUSED_EXTENSIONS = {"7z", "br", "bz2", "gz", "lz4", "tgz", "xz", "zip", "zst",
                       "erf", "hdr", "pcap", "pcapng"}
_KEY_SIZE_BYTES = 32


def select_export_format(path: Path, format: str | None) -> str:
    """Returns `format`, or else the one that `path` names. Refuses a name of another format."""
    extension = path.suffix[1:].lower() if any(map(str.isalpha, path.suffix)) else ""
    selected = format or ("csv" if extension in _GENERIC_EXTENSIONS else extension)
    if extension != selected and extension in _EXPORT_FORMATS | _REFUSED_EXTENSIONS:
        raise ValueError(f"path={path} names another format than {selected}")
    if selected not in _EXPORT_FORMATS:
        raise ValueError(f"path={path} or format must name one of {sorted(_EXPORT_FORMATS)}")
    return selected


@contextlib.contextmanager
def replace_file(path: Path) -> Iterator[IO[bytes]]:
    """Yields a temporary file that replaces `path`, with its mode, unless the block raises."""
    if path.exists() and not path.is_file():
        raise ValueError(f"path={path} must be a regular file")
    if path.exists() and path.stat().st_size == _KEY_SIZE_BYTES:
        raise ValueError(f"path={path} appears to hold an anonymization key")
    with tempfile.TemporaryDirectory(prefix=f".{path.name}.", dir=path.parent) as directory:
        partial_path = Path(directory) / "partial"
        with partial_path.open("wb") as file:
            if path.exists():
                os.fchmod(file.fileno(), stat.S_IMODE(path.stat().st_mode))
            yield file
        partial_path.replace(path)
