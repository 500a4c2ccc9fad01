"""Conversion of answers to pandas DataFrames."""

from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from .answers import (
    Cut,
    DrillDown,
    ExpiredPoint,
    FeedWindows,
    HistoryPoint,
    Quality,
    QueryAnswer,
    Report,
    Service,
    StepPoint,
    Window,
)
from .labels import LabelAnswer

if TYPE_CHECKING:
    import pandas

_MAXIMUM_BY_RANKING = {
    "top_sources": "max_source_packets",
    "top_destinations": "max_destination_packets",
    "top_fan_out": "max_fan_out",
    "top_fan_in": "max_fan_in",
    "top_source_links": "max_source_links",
    "top_destination_links": "max_destination_links",
}
_COUNT_BY_FEED_LIST = {"missing_feeds": "missing_feed_count", "silent_feeds": "silent_feed_count"}


def _add_skipped_columns(rows: Sequence[Mapping[str, Any]], frame: "pandas.DataFrame") -> None:
    """Adds skipped_REASON for each reason that occurs. Expired points and mixed rates have NA."""
    import pandas

    counts = [None if "error" in row else row.get("skipped_by_reason", {}) for row in rows]
    for reason in sorted({reason for row in counts for reason in row or {}}):
        frame[f"skipped_{reason}"] = pandas.array(
            [None if row is None else row.get(reason, 0) for row in counts], dtype="Int64")


def _make_frame(rows: Iterable[Mapping[str, object]], columns: Iterable[str]) -> "pandas.DataFrame":
    import pandas

    rows = list(rows)
    frame = pandas.DataFrame(rows, columns=list(columns))
    _add_skipped_columns(rows, frame)
    for name in frame.columns.intersection(["time", "time_begin", "time_end", "from", "to"]):
        frame[name] = pandas.to_datetime(frame[name], utc=True)
    return frame


def make_ranking_frame(answer: QueryAnswer | DrillDown | LabelAnswer) -> "pandas.DataFrame":
    """Returns the columns address (or label) and value, indexed by ranking and 1-based rank."""
    fields: Mapping[str, Any] = answer
    rows = ({"ranking": name, "rank": rank, **entry}
            for name in _MAXIMUM_BY_RANKING for rank, entry in enumerate(fields.get(name, []), 1))
    column = "label" if "label_version" in fields else "address"
    return _make_frame(rows, ["ranking", "rank", column, "value"]).set_index(["ranking", "rank"])


def make_service_frame(answer: DrillDown) -> "pandas.DataFrame":
    """Returns top_services, indexed by direction and 1-based rank. Ports have dtype object."""
    import pandas

    rankings: Mapping[str, Any] = answer.get("top_services", {})
    rows = [{"direction": direction, "rank": rank, **service}
            for direction in rankings for rank, service in enumerate(rankings[direction], 1)]
    frame = pandas.DataFrame(
        rows, columns=["direction", "rank", *Service.__annotations__], dtype=object)
    types = dict.fromkeys(["rank", "protocol", "packets", "bytes"], "int64")
    return frame.astype(types).set_index(["direction", "rank"])


def make_report_frames(report: Report) -> dict[str, "pandas.DataFrame"]:
    """Returns the tables "steps", "feeds" and "rankings". The last includes any comparison."""
    periods: list[Mapping[str, Any]] = [report, report.get("compare", {})]
    rows = [{"ranking": name, "rank": rank, **entry, "is_exact": is_exact}
            for period in periods for name, is_exact in period.get("is_exact", {}).items()
            for rank, entry in enumerate(period[name], 1)]
    columns = ["ranking", "rank", "address", "value", "max_error", "is_exact"]
    if "compare" in report:
        columns += ["current", "previous"]
    byte_columns = ["valid_bytes", "bits_per_second"] if "weight" in report else []
    return {
        "steps": _make_frame(report["steps"], [
            "from", "to", "valid_packets", "packets_per_second", *byte_columns]).set_index("from"),
        "feeds": _make_frame(report["feeds"], [
            "feed", "valid_packets", *byte_columns[:1],
            *Quality.__annotations__]).set_index("feed"),
        "rankings": _make_frame(rows, columns).set_index(["ranking", "rank"]),
    }


def make_window_frame(answer: Cut | FeedWindows) -> "pandas.DataFrame":
    """Returns one row per window."""
    columns = [name for name in Window.__annotations__ if name != "skipped_by_reason"]
    return _make_frame(answer["windows"], sorted(columns, key=Quality.__annotations__.__contains__))


def _add_maxima(point: Mapping[str, Any]) -> Mapping[str, object]:
    # Mixed sampling rates also leave a ranking empty.
    empty_maximum = None if point.get("unique_links") else 0
    counts = {column: len(point.get(name, [])) for name, column in _COUNT_BY_FEED_LIST.items()
              if "error" not in point}
    return {**point, **counts,
            "skipped_windows": point.get("step", {}).get("skipped_windows"),
            **{maximum: point[name][0]["value"] if point[name] else empty_maximum
               for name, maximum in _MAXIMUM_BY_RANKING.items() if name in point}}


def make_history_frame(points: Sequence[HistoryPoint | ExpiredPoint]) -> "pandas.DataFrame":
    """Returns the totals and each ranking's largest value by time. Expired points have NA.

    If any point has missing or silent feeds, missing_feed_count or silent_feed_count counts them.
    """
    columns = ["time", "valid_packets", "unique_links", "max_link_packets",
               *_MAXIMUM_BY_RANKING.values()]
    if any("unique_sources" in point for point in points):
        columns += ["unique_sources", "unique_destinations"]
    columns += [*Quality.__annotations__, "skipped_windows"]
    columns += [column for name, column in _COUNT_BY_FEED_LIST.items()
                if any(point.get(name) for point in points)]
    has_bytes = any("valid_bytes" in point for point in points)
    if has_bytes:
        columns.insert(2, "valid_bytes")
    frame = _make_frame(map(_add_maxima, points), columns).set_index("time")
    if has_bytes:
        frame = frame.rename(columns={"max_source_packets": "max_source_bytes",
                                      "max_destination_packets": "max_destination_bytes"})
    return frame.astype({**dict.fromkeys(frame.columns, "Int64"), "unobserved_seconds": "Float64"})


def make_peak_frame(points: Iterable[StepPoint]) -> "pandas.DataFrame":
    """Returns each step's peaks, indexed by metric and the time of the point."""
    rows = [{"mixed_rates": False, **peak, "metric": metric, "time": point["time"]}
            for point in points for metric, peak in (point["step"]["peaks"] or {}).items() if peak]
    columns = ["metric", "time", "value", "address", "from", "to", "feed", "index", "sampling_rate"]
    if any(row["mixed_rates"] for row in rows):
        columns.append("mixed_rates")
    if any("max_error" in row for row in rows):
        columns.append("max_error")
    return _make_frame(rows, columns).set_index(["metric", "time"]).sort_index()
