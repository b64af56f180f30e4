"""The keys that a call makes up for its own retries."""

import time
import uuid

from ._values import Body


class MadeUpKeys:
    """Dated by the log's time, a key is kept for minutes and not for days. A wrong date is never unsafe."""

    def __init__(self) -> None:
        self._ahead_ms: float | None = None

    def next(self) -> str:
        """It has no date until a node has told the time."""
        born = "" if self._ahead_ms is None else int(time.monotonic() * 1000 + self._ahead_ms)
        return f"write-id:{born}:{uuid.uuid4().hex}"

    def hear(self, body: Body) -> None:
        """Takes any answer to a patch."""
        if isinstance(log_time_ms := body.get("log_time_ms"), int):
            self._ahead_ms = log_time_ms - time.monotonic() * 1000
