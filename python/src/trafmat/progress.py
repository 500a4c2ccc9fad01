"""The progress of a request that the cluster runs as a job."""

import sys
from collections.abc import Callable

ProgressCallback = Callable[[int, int], None]

_BAR_WIDTH = 50


def print_progress(loaded_packet_count: int, packet_count: int) -> None:
    """Draws a bar on standard error, in a terminal or a notebook, and erases it at the end."""
    if sys.stderr is None or not (sys.stderr.isatty() or "ipykernel" in sys.modules):
        return
    filled_width = _BAR_WIDTH * loaded_packet_count // packet_count
    line = (f"[{'#' * filled_width:<{_BAR_WIDTH}}] "
            f"{100 * loaded_packet_count // packet_count:3}% of {packet_count} packets")
    is_finished = loaded_packet_count == packet_count
    print(f"\r{' ' * len(line)}\r" if is_finished else f"\r{line}", end="", file=sys.stderr,
          flush=True)
