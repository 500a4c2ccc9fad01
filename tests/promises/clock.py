"""Relates the nodes' time stamps to the times of a history."""

from datetime import datetime

from promises.history import select_events


class Clock:
    def __init__(self, events):
        self.run = events[0]
        self.skews = [
            (fault["begin"], fault["end"], fault["clock_offset_seconds"])
            for fault in select_events(events, "fault", name="clock_skew")]

    def parse_time(self, text):
        return datetime.fromisoformat(text).timestamp() - self.run["unix_origin"]

    def get_error(self, time):
        """Returns how far a time stamp with this value can be from the real time."""
        error = self.run["clock_error"]
        return error + max((
            abs(offset) for begin, end, offset in self.skews
            if begin + min(0, offset) - error <= time <= end + max(0, offset) + error), default=0)
