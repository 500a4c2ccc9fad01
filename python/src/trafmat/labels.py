"""The types of answers by label."""

from typing import NotRequired, TypedDict

from .answers import Cut, CutTotals


class RankedLabel(TypedDict):
    label: str
    value: int


class LabelAnswer(CutTotals):
    group: str
    label_version: str
    max_link_packets: int
    unique_sources: NotRequired[int]
    unique_destinations: NotRequired[int]
    top_sources: list[RankedLabel]
    top_destinations: list[RankedLabel]
    top_source_links: list[RankedLabel]
    top_destination_links: list[RankedLabel]


class LabelPair(TypedDict):
    source: str | None  # None for the labels that `sources` omits.
    destination: str | None
    packets: int
    bytes: int | None  # None if a packet of the cut has no length.
    links: int


class LabelMatrix(Cut):
    group: str
    label_version: str
    sources: list[str]
    destinations: list[str]
    pairs: list[LabelPair]
