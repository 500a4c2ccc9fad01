"""The types of the JSON answers. Addresses are pseudonyms, and times are RFC 3339."""

from typing import Literal, NotRequired, TypedDict


class Quality(TypedDict, total=False):
    """In each window, except those of release 0.1.0, and in a cut that has loss or sampling."""

    lost_packets: int | None
    unknown_losses: int
    sampling_rate: int | None  # None if it varies. Packet counts of the cut are then None too.
    unobserved_seconds: float  # The sum over the feeds. Absent in windows of releases up to 0.3.0.


class SkippedPackets(TypedDict, total=False):
    # Absent if no packet was skipped, and None in a cut of mixed sampling rates.
    skipped_by_reason: dict[str, int] | None


class Window(Quality, SkippedPackets):
    feed: int
    index: NotRequired[int]  # Absent in a time range.
    valid_begin: int
    valid_end: int
    sequence_begin: int
    sequence_end: int
    time_begin: str | None
    time_end: str | None


_TimeRange = TypedDict("_TimeRange", {"from": str, "to": str})
_OptionalTimeRange = TypedDict("_OptionalTimeRange", {"from": str, "to": str}, total=False)


class Cut(_OptionalTimeRange, Quality, SkippedPackets):
    state: Literal["sealed", "open"]
    level: NotRequired[int]  # A time range has `from` and `to` instead.
    windows: list[Window]
    silent_feeds: NotRequired[list[int]]
    missing_feeds: NotRequired[list[int]]


class CutTotals(Cut):
    valid_packets: int
    valid_bytes: NotRequired[int]  # With weight="bytes".
    unique_links: int


class ExportedWindow(TypedDict):
    feed: int
    index: NotRequired[int]  # Absent in a time range.
    valid_begin: int
    valid_end: int


class ExportSummary(_OptionalTimeRange, Quality):
    """What an export's response states about its cut."""

    state: Literal["sealed", "open"]
    level: NotRequired[int]
    windows: list[ExportedWindow]
    silent_feeds: NotRequired[list[int]]
    missing_feeds: NotRequired[list[int]]
    key_fingerprint: str
    # Absent for format="tar":
    valid_packets: NotRequired[int]
    unique_links: NotRequired[int]


class RankedAddress(TypedDict):
    address: str
    value: int


class QueryAnswer(CutTotals):
    max_link_packets: int
    represented_packets: NotRequired[int]
    represented_bytes: NotRequired[int]
    unique_sources: NotRequired[int]
    unique_destinations: NotRequired[int]
    top_sources: list[RankedAddress]
    top_destinations: list[RankedAddress]
    top_fan_out: NotRequired[list[RankedAddress]]
    top_fan_in: NotRequired[list[RankedAddress]]
    # With a `group` below 32, these replace the previous two.
    top_source_links: NotRequired[list[RankedAddress]]
    top_destination_links: NotRequired[list[RankedAddress]]


class FollowedAnswer(QueryAnswer):
    """Of one window. With metrics="none", it has only `cursor` and the fields of Cut."""

    cursor: str


class Peak(_TimeRange):
    value: int
    address: NotRequired[str]
    sampling_rate: NotRequired[int]
    mixed_rates: NotRequired[bool]
    max_error: NotRequired[int]  # Of a prefix, if the peak can be higher.
    # With peaks="windows":
    feed: NotRequired[int]
    index: NotRequired[int]


class Step(_TimeRange):
    skipped_windows: NotRequired[int]
    peak_cuts: int
    skipped_peak_cuts: int
    peaks: dict[str, Peak | None] | None


class StepPoint(TypedDict):
    """A point of a history without a level."""

    time: str
    step: Step


class HistoryPoint(StepPoint, QueryAnswer):
    pass


class ExpiredPoint(StepPoint):
    error: Literal["expired", "not_sealed"]


class BoundedAddress(RankedAddress):
    max_error: int  # The true value is from `value` to `value` + `max_error`.


class AddressChange(BoundedAddress):
    """`value` is the size of the change."""

    current: int
    previous: int


class ReportStep(_TimeRange):
    valid_packets: int
    packets_per_second: float
    # With weight="bytes", like the other fields of bytes and bits:
    valid_bytes: NotRequired[int]
    bits_per_second: NotRequired[float]


class ReportFeed(Quality, SkippedPackets):
    feed: int
    valid_packets: int
    represented_packets: NotRequired[int]
    valid_bytes: NotRequired[int]
    represented_bytes: NotRequired[int]


class ReportPeriod(ReportStep, Quality, SkippedPackets):
    represented_packets: NotRequired[int]
    represented_bytes: NotRequired[int]
    skipped_seconds: float
    unranked_packets: int
    lost_periods: list[_TimeRange]
    pending_feeds: list[int]
    is_exact: dict[str, bool]  # By the name of each ranking.


class Comparison(ReportPeriod):
    is_covered: bool
    rising_sources: list[AddressChange]
    rising_destinations: list[AddressChange]
    falling_sources: list[AddressChange]
    falling_destinations: list[AddressChange]


class Report(ReportPeriod):
    mixed_rates: NotRequired[bool]  # Counts outside `feeds` are then of represented packets.
    weight: NotRequired[Literal["bytes"]]
    p95_packets_per_second: float | None
    p95_bits_per_second: NotRequired[float | None]
    top_sources: list[BoundedAddress]
    top_destinations: list[BoundedAddress]
    peaks: dict[str, Peak | None] | None
    compare: NotRequired[Comparison]
    feeds: list[ReportFeed]
    steps: list[ReportStep]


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


Port = int | Literal["32768-65535"] | None
"""None in a later fragment, and for a protocol without ports."""


class Service(TypedDict):
    protocol: int
    source_port: Port
    destination_port: Port
    packets: int
    bytes: int


class ServiceRankings(TypedDict):
    sent: list[Service]
    received: list[Service]


class DrillDown(Cut, Traffic):
    address: str
    weight: NotRequired[Literal["bytes"]]
    # Each of these is present if every packet of the cut has it:
    sent_bytes: NotRequired[int]
    received_bytes: NotRequired[int]
    top_services: NotRequired[ServiceRankings]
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
