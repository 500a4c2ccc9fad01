"""The keyword arguments of requests, and their encoding as a query string."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from ipaddress import IPv4Address, IPv4Network, IPv6Network
from typing import Literal, TypeAlias, TypedDict
from urllib.parse import quote, urlencode

from .answers import Cut

Prefix: TypeAlias = str | IPv4Address | IPv4Network
Feeds: TypeAlias = int | str | Sequence[int | str]
"""Ids or names of feeds, or text in the API's syntax, such as "0-3,amsterdam"."""
Time: TypeAlias = str | datetime | timedelta
"""A time in the API's syntax, a datetime with a time zone, or a negative offset from now."""
Weight: TypeAlias = Literal["packets", "bytes"]

_API_NAMES = {"start": "from", "end": "to"}  # `from` is a keyword of Python.


class Selector(TypedDict, total=False):
    """Either a `level` of windows, or the time range from `start` to `end`."""

    level: int
    index: int | Sequence[int] | Literal["latest", "open"]
    at: Time
    start: Time
    end: Time
    feeds: Feeds


class Filters(TypedDict, total=False):
    sources: Prefix | Iterable[Prefix]
    destinations: Prefix | Iterable[Prefix]
    exclude_sources: Prefix | Iterable[Prefix]
    exclude_destinations: Prefix | Iterable[Prefix]


class MetricOptions(Filters, total=False):
    top: int
    metrics: Literal["default", "all"]
    group: int
    weight: Weight


class QueryParameters(Selector, MetricOptions):
    pass


class ExportParameters(Selector, Filters):
    pass


def pin_cut(answer: Cut) -> Selector:
    """Returns keyword arguments that select the same sealed windows or time range as `answer`.

    Raises ValueError for an open cut, which more packets can still join.
    """
    if answer["state"] != "sealed":
        raise ValueError(f"a cut with state={answer['state']} cannot be selected again; a time "
                         "range is sealed once each of its feeds has a batch after its end")
    feeds = [window["feed"] for window in answer["windows"]]
    if "from" in answer:
        return {"start": answer["from"], "end": answer["to"], "feeds": feeds or "all"}
    return {
        "level": answer["level"],
        "feeds": feeds,
        "index": [window["index"] for window in answer["windows"]],
    }


def _format_value(name: str, value: object) -> str:
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"{name}={value} must have a time zone")
        return value.astimezone(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    if isinstance(value, timedelta):
        milliseconds = value // timedelta(milliseconds=1)
        is_present = milliseconds == 0 and name in ("at", "start", "end")
        return "now" if is_present else f"{milliseconds}ms"
    if isinstance(value, Iterable) and not isinstance(value, (str, IPv4Network, IPv6Network)):
        return ",".join(map(str, value))
    return str(value)


def format_parameters(parameters: Mapping[str, object]) -> dict[str, str]:
    """Omits None. Consumes iterators, so that the result can be sent more than once."""
    return {name: _format_value(name, value)
            for name, value in parameters.items() if value is not None}


def encode_parameters(parameters: Mapping[str, object]) -> str:
    """Omits None and empty exclusions. The server refuses any other empty list."""
    pairs = [(_API_NAMES.get(name, name), text)
             for name, text in format_parameters(parameters).items()
             if text or not name.startswith("exclude_")]
    return urlencode(pairs, safe=",/:", quote_via=quote)
