"""The Trafmat-* header fields of an export's response."""

import re
from collections.abc import Callable, Mapping
from typing import Any, cast

from .answers import ExportSummary


def _parse_feeds(text: str) -> list[int]:
    return [int(feed) for feed in text.split(",")]


_FIELDS: dict[str, tuple[str, Callable[[str], object]]] = {
    "Trafmat-State": ("state", str),
    "Trafmat-Level": ("level", int),
    "Trafmat-From": ("from", str),
    "Trafmat-To": ("to", str),
    "Trafmat-Missing-Feeds": ("missing_feeds", _parse_feeds),
    "Trafmat-Silent-Feeds": ("silent_feeds", _parse_feeds),
    "Trafmat-Lost-Packets": ("lost_packets", int),
    "Trafmat-Unknown-Losses": ("unknown_losses", int),
    "Trafmat-Unobserved-Seconds": ("unobserved_seconds", float),
    "Trafmat-Sampling-Rate": ("sampling_rate", int),
    "Trafmat-Packets": ("valid_packets", int),
    "Trafmat-Links": ("unique_links", int),
    "Trafmat-Key-Fingerprint": ("key_fingerprint", str),
}


def parse_export_summary(headers: Mapping[str, str]) -> ExportSummary:
    summary: dict[str, Any] = {
        field: parse_text(headers[name])
        for name, (field, parse_text) in _FIELDS.items() if name in headers}
    summary["windows"] = [
        {"feed": int(feed), "valid_begin": int(begin), "valid_end": int(end)}
        for feed, begin, end in re.findall(r"(\d+):(\d+)-(\d+)", headers.get("Trafmat-Cut", ""))]
    if "level" in summary:
        for window in summary["windows"]:
            window["index"] = window["valid_begin"] >> summary["level"]
    return cast(ExportSummary, summary)
