"""Queries a trafmat cluster, reads its matrices and sends it packet headers."""

from .client import Client
from .dataframes import (
    make_history_frame,
    make_peak_frame,
    make_ranking_frame,
    make_report_frames,
    make_service_frame,
    make_window_frame,
)
from .errors import (
    AccessError,
    BatchRefusedError,
    ExpiredError,
    InvalidArgumentError,
    NotSealedError,
    TrafmatError,
    UnavailableError,
)
from .follower import WindowFollower
from .headers import HDRX_DTYPE, HEADER_DTYPE, add_details, make_headers
from .links import LabeledMatrix, Links
from .parameters import pin_cut
from .sender import BatchSender

__all__ = [
    "AccessError",
    "BatchRefusedError",
    "BatchSender",
    "Client",
    "ExpiredError",
    "HDRX_DTYPE",
    "HEADER_DTYPE",
    "InvalidArgumentError",
    "LabeledMatrix",
    "Links",
    "NotSealedError",
    "TrafmatError",
    "UnavailableError",
    "WindowFollower",
    "add_details",
    "make_headers",
    "make_history_frame",
    "make_peak_frame",
    "make_ranking_frame",
    "make_report_frames",
    "make_service_frame",
    "make_window_frame",
    "pin_cut",
]
