"""Exactly-once delivery of packet headers to a feed."""

from urllib.parse import quote

import numpy as np
from numpy.typing import NDArray

from .headers import HDRX_DTYPE, HEADER_DTYPE
from .transport import Transport

DEFAULT_BATCH_SIZE = 1 << 20
MAX_BATCH_SIZE = 1 << 22
_MAX_HDRX_BATCH_SIZE = MAX_BATCH_SIZE * HEADER_DTYPE.itemsize // HDRX_DTYPE.itemsize


class BatchSender:
    """Sends consecutive headers to one feed, one batch at a time. Not thread-safe.

    Every retry has the same sequence range and content, so the cluster counts a batch once. So does
    a new sender that repeats the same calls with the same first_sequence and batch_size.
    """

    def __init__(self, transport: Transport, feed: int | str, first_sequence: int,
                 batch_size: int) -> None:
        if not 1 <= batch_size <= MAX_BATCH_SIZE:
            raise ValueError(f"batch_size={batch_size} must be in [1, {MAX_BATCH_SIZE}]")
        self._transport = transport
        self._path = f"/v1/feeds/{quote(str(feed), safe='')}/batches"
        self._batch_size = batch_size
        # One attribute, so that KeyboardInterrupt cannot separate the headers from their position.
        self._pending: tuple[int, NDArray[np.void]] = int(first_sequence), np.empty(0, HEADER_DTYPE)

    @property
    def next_sequence(self) -> int:
        """The end of the headers that the cluster has acknowledged to this sender."""
        return self._pending[0]

    @property
    def pending_count(self) -> int:
        """The number of unacknowledged headers, which is 0 unless the last call raised."""
        return len(self._pending[1])

    def send_headers(self, headers: NDArray[np.void]) -> None:
        """Returns once all `headers` are durable. After a failure, call retry_pending()."""
        if self.pending_count:
            raise RuntimeError(f"pending_count={self.pending_count}; call retry_pending() first")
        if getattr(headers, "dtype", None) not in (HEADER_DTYPE, HDRX_DTYPE) or headers.ndim != 1:
            raise ValueError(
                "headers must be a one-dimensional array of HEADER_DTYPE or HDRX_DTYPE")
        self._pending = self.next_sequence, headers
        try:
            self.retry_pending()
        finally:
            # The caller may modify a writable array before the retry.
            if headers.flags.writeable:
                self._pending = self.next_sequence, self._pending[1].copy()

    def retry_pending(self) -> None:
        """Sends the headers that an interrupted call left unacknowledged."""
        while self.pending_count:
            sequence, headers = self._pending
            is_hdrx = headers.dtype == HDRX_DTYPE
            batch = headers[:self._batch_size][:_MAX_HDRX_BATCH_SIZE if is_hdrx else None]
            parameters = {"first_sequence": sequence, "format": "hdrx" if is_hdrx else None}
            self._transport.request_json(self._path, parameters, batch.tobytes())
            # The response to a duplicate has the end of the log, not the end of this batch.
            self._pending = sequence + len(batch), headers[len(batch):]
