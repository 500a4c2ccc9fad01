"""The files that the client writes."""

import contextlib
import json
import os
import re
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
_MAX_SECRET_FILE_BYTES = 1 << 20
_MAX_LINK_COUNT = 40
_MAX_PREFIX_LENGTH = 60  # Characters of up to 4 bytes; a file name has at most 255 bytes.


def select_export_format(path: Path, format: str | None) -> str:
    """Returns `format`, or else the one that `path` names. Refuses a name of another format."""
    extension = path.suffix[1:].lower() if any(map(str.isalpha, path.suffix)) else ""
    selected = format or ("csv" if extension in _GENERIC_EXTENSIONS else extension)
    if extension != selected and extension in _EXPORT_FORMATS | _REFUSED_EXTENSIONS:
        raise ValueError(f"path={path} names another format than {selected}")
    if selected not in _EXPORT_FORMATS:
        raise ValueError(f"path={path} or format must name one of {sorted(_EXPORT_FORMATS)}")
    return selected


def _identify_secret_file(path: Path) -> str | None:
    """Recognizes the same kinds of file as `trafmat export`."""
    size = path.stat().st_size
    if size == _KEY_SIZE_BYTES:
        return "an anonymization key"
    if size > _MAX_SECRET_FILE_BYTES or not os.access(path, os.R_OK):
        return None
    text = path.read_text("utf-8-sig", errors="replace").strip()
    if re.fullmatch("[0-9a-fA-F]{48}", text):
        return "a token"
    if text.startswith("-----BEGIN "):
        return "a certificate or private key"
    with contextlib.suppress(ValueError, LookupError, TypeError):
        document = json.loads(text)
        if "credentials" in document and document["sha256"]:
            return "credentials"
        if document["nodes"][0]["http_address"]:
            return "the description of a cluster"
    return None


def _follow_links(path: Path) -> Path:
    """Refuses a name such as /dev/stdout, because a rename would detach the descriptor's file."""
    target = path
    for _ in range(_MAX_LINK_COUNT):
        target = target.parent.resolve() / target.name
        if target.match("/proc/*/fd/*"):
            raise ValueError(f"path={path} names a file descriptor, not a file")
        if not target.is_symlink():
            return target
        target = target.parent / target.readlink()
    raise ValueError(f"path={path} leads through more than {_MAX_LINK_COUNT} symbolic links")


def _inherit_permissions(previous: os.stat_result, descriptor: int) -> None:
    mode = stat.S_IMODE(previous.st_mode)
    try:
        os.fchown(descriptor, -1, previous.st_gid)
    except OSError:
        mode &= ~stat.S_IRWXG  # They would apply to another group.
    os.fchmod(descriptor, mode)


@contextlib.contextmanager
def replace_file(path: Path) -> Iterator[IO[bytes]]:
    """Yields a temporary file that replaces `path`, or the target of that link, unless the block
    raises. The file keeps its mode and group.
    """
    target = _follow_links(path)
    if target.exists() and not target.is_file():
        raise ValueError(f"path={path} must be a regular file")
    if target.exists() and (kind := _identify_secret_file(target)):
        raise ValueError(f"path={path} appears to hold {kind}")
    prefix = f".{target.name[:_MAX_PREFIX_LENGTH]}."
    with tempfile.TemporaryDirectory(prefix=prefix, dir=target.parent) as directory:
        partial_path = Path(directory) / "partial"
        with partial_path.open("wb") as file:
            if target.exists():
                _inherit_permissions(target.stat(), file.fileno())
            yield file
            file.flush()
            os.fsync(file.fileno())
        partial_path.replace(target)
