"""Iteration over windows as they seal."""

from collections import deque
from collections.abc import Mapping

from .answers import FollowedAnswer
from .parameters import format_parameters
from .transport import Transport


class WindowFollower:
    """An endless iterator with one answer per sealed window. Not thread-safe.

    `cursor` resumes after the last answer that was returned. Iteration can continue after an
    exception.
    """

    def __init__(self, transport: Transport, parameters: Mapping[str, object]) -> None:
        """Fixes the start, without waiting for a window."""
        self._transport = transport
        self._parameters = format_parameters(parameters)
        self._answers: deque[FollowedAnswer] = deque()
        self.cursor = str(parameters["cursor"] or transport.request_json(
            "/v1/follow", self._parameters)["cursor"])

    def __iter__(self) -> "WindowFollower":
        return self

    def __next__(self) -> FollowedAnswer:
        while not self._answers:
            response = self._transport.request_json(
                "/v1/follow", {**self._parameters, "cursor": self.cursor})
            self._answers.extend(response["answers"])
            if not self._answers:  # The summary retention would expire the old cursor.
                self.cursor = response["cursor"]
        self.cursor = self._answers[0]["cursor"]
        return self._answers.popleft()
