"""The record of a run: one JSON object per line, with `type`, `begin` and `end` in seconds."""

import json
import threading
import time

FORMAT_VERSION = 4


class HistoryWriter:
    """Thread-safe. All times come from one monotonic clock, so they order the events."""

    def __init__(self, path, **run_fields):
        self.file = open(path, "x", buffering=1)
        self.lock = threading.Lock()
        self.origin = time.monotonic()
        self.unix_origin = time.time()
        self.record_event(
            "run", format_version=FORMAT_VERSION, unix_origin=self.unix_origin, **run_fields)

    def get_time(self):
        return time.monotonic() - self.origin

    def record_event(self, event_type, **fields):
        now = self.get_time()
        line = json.dumps({"type": event_type, "begin": now, "end": now} | fields)
        with self.lock:
            if not self.file.closed:
                self.file.write(line + "\n")

    def close(self):
        """Later events are discarded: after a timeout, clients are still running."""
        with self.lock:
            self.file.close()


def read_history(path):
    """Returns the events, each with its `line` number."""
    with open(path) as file:
        events = [json.loads(text) | {"line": line} for line, text in enumerate(file, 1)]
    if not events or events[0].get("format_version") != FORMAT_VERSION:
        raise ValueError(f"{path} is not a history of format_version={FORMAT_VERSION}")
    return events


def select_events(events, event_type, **fields):
    return [
        event for event in events
        if event["type"] == event_type and fields.items() <= event.items()
    ]
