"""The types of the JSON answers. Addresses are pseudonyms, and times are RFC 3339."""

from typing import Literal, NotRequired, TypedDict


class Window(TypedDict):
    feed: int
    index: NotRequired[int]  # Absent in a time range.
    valid_begin: int
    valid_end: int
    sequence_begin: int
    sequence_end: int
    time_begin: str | None
    time_end: str | None


_OptionalTimeRange = TypedDict("_OptionalTimeRange", {"from": str, "to": str}, total=False)


class Cut(_OptionalTimeRange):
    state: Literal["sealed", "open"]
    level: NotRequired[int]  # A time range has `from` and `to` instead.
    windows: list[Window]
    silent_feeds: NotRequired[list[int]]
    missing_feeds: NotRequired[list[int]]


class CutTotals(Cut):
    valid_packets: int
    unique_links: int


class RankedAddress(TypedDict):
    address: str
    value: int


class QueryAnswer(CutTotals):
    max_link_packets: int
    unique_sources: NotRequired[int]
    unique_destinations: NotRequired[int]
    top_sources: list[RankedAddress]
    top_destinations: list[RankedAddress]
    top_fan_out: NotRequired[list[RankedAddress]]
    top_fan_in: NotRequired[list[RankedAddress]]
    # With a `group` below 32, these replace the previous two.
    top_source_links: NotRequired[list[RankedAddress]]
    top_destination_links: NotRequired[list[RankedAddress]]


class HistoryPoint(QueryAnswer):
    time: str


class ExpiredPoint(TypedDict):
    time: str
    error: Literal["expired"]


class FeedWindows(TypedDict):
    feed: int
    retired: bool
    index_begin: int
    index_end: int
    windows: list[Window]


class Traffic(TypedDict):
    sent_packets: int
    sent_links: int
    received_packets: int
    received_links: int


class FeedTraffic(Traffic):
    feed: int


class DrillDown(Cut, Traffic):
    address: str
    fan_out: int
    fan_in: int
    top_destinations: list[RankedAddress]
    top_sources: list[RankedAddress]
    feeds: list[FeedTraffic]


class HeatMap(Cut):
    source: str
    destination: str
    packets: list[list[int]]
    links: list[list[int]]
