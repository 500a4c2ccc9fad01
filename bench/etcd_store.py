"""Shares values and result files among the hosts of a benchmark, through the cluster's etcd."""

import base64
import contextlib
import io
import json
import time
import zipfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from https_client import HttpsClient

VALUE_PREFIX = "trafmat-bench/values/"
CHUNK_PREFIX = "trafmat-bench/chunks/"
CHUNK_BYTES = 1 << 20  # etcd refuses requests above 1.5 MiB.
REQUEST_TIMEOUT_SECONDS = 30


def wait_for_value(get_value: Callable[[], Any], description: str, timeout_seconds: float) -> Any:
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} is missing after {timeout_seconds} s")
        time.sleep(0.3)
    return value


class EtcdStore:
    def __init__(self, client: HttpsClient):
        self.client = client

    def call_method(self, method: str, key: str, **fields: bytes) -> Any:
        request = json.dumps({name: base64.b64encode(value).decode()
                              for name, value in (fields | {"key": key.encode()}).items()})
        return json.loads(wait_for_value(
            lambda: self.client.fetch_body(f"/v3/kv/{method}", request), "a response from etcd",
            REQUEST_TIMEOUT_SECONDS))

    def read_bytes(self, key: str) -> bytes:
        entries = self.call_method("range", key).get("kvs")
        return base64.b64decode(entries[0]["value"]) if entries else b""

    def write_value(self, name: str, value: object) -> None:
        self.call_method("put", VALUE_PREFIX + name, value=json.dumps(value).encode())

    def read_value(self, name: str) -> Any:
        """Returns None if there is none."""
        return json.loads(self.read_bytes(VALUE_PREFIX + name) or "null")

    def wait_for_hosts(self, stage: str, hosts: Iterable[str], timeout_seconds: float) -> list[str]:
        """Returns those of `hosts` that have a value named STAGE/HOST before the timeout."""
        missing_hosts = set(hosts)

        def have_all_written() -> bool:
            missing_hosts.difference_update(
                [host for host in missing_hosts if self.read_value(f"{stage}/{host}") is not None])
            return not missing_hosts

        with contextlib.suppress(TimeoutError):
            wait_for_value(have_all_written, stage, timeout_seconds)
        return [host for host in hosts if host not in missing_hosts]

    def upload_files(self, name: str, paths: Iterable[Path]) -> None:
        """Writes the value `name` once the files can be downloaded."""
        buffer = io.BytesIO()
        with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
            for path in paths:
                archive.write(path, path.name)
        buffer.seek(0)
        chunks = list(iter(lambda: buffer.read(CHUNK_BYTES), b""))
        for index, chunk in enumerate(chunks):
            self.call_method("put", f"{CHUNK_PREFIX}{name}/{index}", value=chunk)
        self.write_value(name, len(chunks))

    def download_files(self, name: str, output_directory: Path) -> None:
        content = b"".join(self.read_bytes(f"{CHUNK_PREFIX}{name}/{index}")
                           for index in range(self.read_value(name)))
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            archive.extractall(output_directory)
