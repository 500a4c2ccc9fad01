"""The endpoints of the HTTP API."""

import json
import os
import shutil
from collections.abc import Iterable, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any, Literal, Unpack, cast

from .answers import (
    DrillDown, ExpiredPoint, ExportSummary, FeedWindows, HeatMap, HistoryPoint, QueryAnswer,
    Report, StepPoint)
from .export_summary import parse_export_summary
from .follower import WindowFollower
from .labels import LabelAnswer, LabelMatrix
from .links import Links, parse_links
from .output_files import replace_file, select_export_format
from .parameters import (
    ExportParameters, Feeds, Filters, MetricOptions, Prefix, QueryParameters, Selector, Time,
    Weight)
from .progress import ProgressCallback, print_progress
from .sender import DEFAULT_BATCH_SIZE, BatchSender
from .transport import Transport

ExportFormat = Literal["csv", "table", "json", "mtx", "grb", "links", "tar"]

_MAX_FOLLOW_WAIT_SECONDS = 20
_MAX_REQUEST_PREFIX_COUNT = 1000


class Client:
    """Calls any node of a cluster. Threads and forked processes can share it.

    After a connection error, a 429, a 503 or `response_timeout` seconds without data, a request is
    repeated on the next node, until `retry_timeout` seconds after its first failure. `ca_file`
    replaces the system's certificate authorities. A long time range calls
    `progress(loaded_packet_count, packet_count)` every second, and an exception cancels it.
    """

    def __init__(self, urls: str | Sequence[str], *, token: str | None = None,
                 ca_file: str | Path | None = None, response_timeout: float = 45,
                 retry_timeout: float = 60,
                 progress: ProgressCallback | None = print_progress) -> None:
        self._transport = Transport(
            [urls] if isinstance(urls, str) else urls, token and token.strip(),
            str(ca_file) if ca_file else None, response_timeout, retry_timeout, progress)
        self._follow_timeout = timedelta(
            seconds=min(response_timeout / 2, _MAX_FOLLOW_WAIT_SECONDS))

    @classmethod
    def from_cluster_file(cls, path: str | Path | None = None,
                          token_file: str | Path | None = None, **options: Any) -> "Client":
        """Reads cluster.json. The defaults are $TRAFMAT_CLUSTER and $TRAFMAT_TOKEN_FILE."""
        path = path or os.environ.get("TRAFMAT_CLUSTER")
        token_file = token_file or os.environ.get("TRAFMAT_TOKEN_FILE")
        if not path:
            raise ValueError("path is required unless TRAFMAT_CLUSTER is set")
        cluster = json.loads(Path(path).read_text("utf-8-sig"))
        if "nodes" not in cluster or cluster.get("format_version", 1) != 1:
            raise ValueError(f"path={path} is not a cluster file with format_version=1")
        ca_file = Path(path).parent / cluster["ca_file"] if cluster.get("ca_file") else None
        scheme = "https" if ca_file else "http"
        return cls([f"{scheme}://{node['http_address']}" for node in cluster["nodes"]],
                   token=Path(token_file).read_text("utf-8-sig") if token_file else None,
                   ca_file=ca_file, **options)

    def close(self) -> None:
        """Closes the idle connections."""
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def query_cut(self, **parameters: Unpack[QueryParameters]) -> QueryAnswer:
        """Returns the exact totals and rankings of a cut."""
        return cast(QueryAnswer, self._transport.request_json("/v1/query", parameters))

    def query_labels(self, group: str, *, label_version: str | None = None, top: int = 10,
                     weight: Weight | None = None,
                     metrics: Literal["default", "all"] = "default",
                     **parameters: Unpack[ExportParameters]) -> LabelAnswer:
        """Returns the exact rankings of a cut by the labels of the table `group`."""
        return cast(LabelAnswer, self._transport.request_json("/v1/query", dict(
            parameters, group=group, label_version=label_version, top=top, weight=weight,
            metrics=metrics)))

    def get_label_matrix(self, group: str, *, label_version: str | None = None, top: int = 100,
                         weight: Weight | None = None,
                         **parameters: Unpack[ExportParameters]) -> LabelMatrix:
        """Returns the traffic between the `top` source and destination labels of a cut."""
        return cast(LabelMatrix, self._transport.request_json("/v1/matrix", dict(
            parameters, group=group, label_version=label_version, top=top, weight=weight)))

    def get_history(self, *, level: int, feeds: Feeds = "all",
                    start: Time = "-5m", end: Time = "now", step: str | timedelta | None = None,
                    peaks: Literal["intervals", "windows"] | None = None,
                    **options: Unpack[MetricOptions]) -> list[HistoryPoint | ExpiredPoint]:
        """Returns the distinct answers of `at=TIME` for times from `start` to `end`."""
        history = self._transport.request_json("/v1/history", dict(
            options, level=level, feeds=feeds, start=start, end=end, step=step, peaks=peaks))
        return cast(list[HistoryPoint | ExpiredPoint], history["points"])

    def get_peaks(self, *, start: Time = "-5m", end: Time = "now",
                  step: str | timedelta | None = None,
                  group: Literal[16, 20, 24] | None = None,
                  weight: Weight | None = None) -> list[StepPoint]:
        """Returns each step's stored peaks over the 5-second intervals of all feeds."""
        history = self._transport.request_json(
            "/v1/history",
            {"start": start, "end": end, "step": step, "group": group, "weight": weight})
        return cast(list[StepPoint], history["points"])

    def get_report(self, *, start: Time = "-1d", end: Time = "now",
                   step: str | timedelta | None = None, feeds: Feeds = "all", top: int = 10,
                   group: Literal[16, 20, 24, 32] = 32,
                   weight: Weight = "packets",
                   compare: str | timedelta | None = None) -> Report:
        """Returns the totals, rates, bounded rankings and peaks of a period of any length.

        `compare` is the negative offset of an earlier period, such as "-1d".
        """
        return cast(Report, self._transport.request_json("/v1/report", {
            "start": start, "end": end, "step": step, "feeds": feeds, "top": top, "group": group,
            "weight": weight, "compare": compare}))

    def follow_windows(self, *, level: int, feeds: Feeds = "all",
                       cursor: str | None = None, start: Time | None = None, top: int = 10,
                       metrics: Literal["default", "all", "none"] = "default", group: int = 32,
                       weight: Weight | None = None,
                       **filters: Unpack[Filters]) -> WindowFollower:
        """Returns the windows that seal after `cursor`, or else after `start` or this call."""
        return WindowFollower(self._transport, dict(
            filters, level=level, feeds=feeds, cursor=cursor, start=start, top=top,
            metrics=metrics, group=group, weight=weight, wait=self._follow_timeout))

    def list_windows(self, *, level: int, feeds: Feeds = "all",
                     limit: int = 10, before: int | None = None, start: Time | None = None,
                     end: Time | None = None) -> list[FeedWindows]:
        """Returns each feed's range of sealed windows, and its newest `limit` windows."""
        listing = self._transport.request_json("/v1/windows", {
            "level": level, "feeds": feeds, "limit": limit, "before": before,
            "start": start, "end": end})
        return cast(list[FeedWindows], listing["feeds"])

    def get_drill_down(self, address: Prefix, *, top: int = 10, weight: Weight | None = None,
                       services: bool | None = None, **selector: Unpack[Selector]) -> DrillDown:
        """Returns the traffic of one pseudonym or prefix in a cut.

        By default it has `top_services` if the cut has ports. With services=True, one that lacks
        them is refused.
        """
        parameters = dict(selector, address=address, top=top, weight=weight, services=services)
        return cast(DrillDown, self._transport.request_json("/v1/drill-down", parameters))

    def get_heat_map(self, *, source: Prefix = "0.0.0.0/0", destination: Prefix = "0.0.0.0/0",
                     **selector: Unpack[Selector]) -> HeatMap:
        """Returns the traffic between the 16 subprefixes of `source` and those of `destination`."""
        parameters = dict(selector, source=source, destination=destination)
        return cast(HeatMap, self._transport.request_json("/v1/heat-map", parameters))

    def read_links(self, *, weight: Weight | None = None,
                   **parameters: Unpack[ExportParameters]) -> Links:
        """Reads every link of a cut into memory, at 16 bytes each, or 24 with weight="bytes"."""
        request = dict(parameters, format="links", byte_order="numeric", weight=weight)
        return self._transport.send_request("/v1/export", request, None, parse_links)

    def export_file(self, path: str | Path, *,
                    format: ExportFormat | None = None,
                    byte_order: Literal["numeric", "swapped"] | None = None,
                    weight: Weight | None = None,
                    **parameters: Unpack[ExportParameters]) -> ExportSummary:
        """Streams a cut to `path`, which is replaced only by a complete export.

        Returns the cut, with its missing feeds, loss and sampling rate, which most formats cannot
        hold. `format` defaults to the extension of `path`.
        """
        request = dict(
            parameters, format=select_export_format(Path(path), format), byte_order=byte_order,
            weight=weight)
        with replace_file(Path(path)) as file:
            def write_body(response: Any) -> ExportSummary:
                file.seek(0)
                file.truncate()
                shutil.copyfileobj(response, file)
                return parse_export_summary(response.headers)

            return self._transport.send_request("/v1/export", request, None, write_body)

    def reveal_pseudonyms(self, pseudonyms: Iterable[Prefix]) -> list[str]:
        """Returns the real addresses of `pseudonyms`, with one audited request per 1,000."""
        return self._map_prefixes("/v1/reveal", "pseudonyms", pseudonyms, "address")

    def anonymize_addresses(self, addresses: Iterable[Prefix]) -> list[str]:
        """Returns the pseudonyms of real `addresses`, with one audited request per 1,000."""
        return self._map_prefixes("/v1/anonymize", "addresses", addresses, "pseudonym")

    def get_status(self) -> dict[str, Any]:
        """Returns the state of the nodes and feeds."""
        return cast(dict[str, Any], self._transport.request_json("/v1/status", {}))

    def get_feed_names(self) -> dict[int, str]:
        """Returns the name of each feed that has one. Answers identify feeds only by id."""
        listing = cast(dict[str, Any], self._transport.request_json("/v1/feeds", {}))
        return {entry["feed"]: entry["name"] for entry in listing["feeds"] if "name" in entry}

    def create_sender(self, *, feed: int | str, first_sequence: int,
                      batch_size: int = DEFAULT_BATCH_SIZE) -> BatchSender:
        """Returns a sender whose first header gets the sequence number `first_sequence`."""
        return BatchSender(self._transport, feed, first_sequence, batch_size)

    def _map_prefixes(self, path: str, input_field: str, prefixes: Iterable[Prefix],
                      output_field: str) -> list[str]:
        texts = list(map(str, prefixes))
        mappings = []
        for begin in range(0, len(texts), _MAX_REQUEST_PREFIX_COUNT):
            body = json.dumps({input_field: texts[begin:begin + _MAX_REQUEST_PREFIX_COUNT]})
            mappings += self._transport.request_json(path, {}, body.encode())["mappings"]
        return [mapping[output_field] for mapping in mappings]
