"""The keys that a call makes up for its own retries."""

import time
import uuid

from ._values import Body

# No log ever reaches this date or this version, so such a copy only has its shard tell the time.
ASKING_THE_TIME = {"Idempotency-Key": f"write-id:{10**15}:{'0' * 32}", "If-Match": f'"{2**53 - 1}"'}


class MadeUpKeys:
    """Dated by the log's time, a key is kept for minutes and not for days. A wrong date is never unsafe."""

    def __init__(self) -> None:
        self._ahead_ms: float | None = None
        self.misdatings = 0

    def shards_differ(self) -> bool:
        """One wrong date may come from an outage of all shards, and its refusal sets that right."""
        return self.misdatings > 1

    def misdated(self, misdatings_at_birth: int) -> None:
        """Keys that were on their way together count once."""
        self.misdatings = max(self.misdatings, misdatings_at_birth + 1)

    def next(self) -> str:
        """It has no date until a node has told the time."""
        born = "" if self._ahead_ms is None else int(time.monotonic() * 1000 + self._ahead_ms)
        return f"write-id:{born}:{uuid.uuid4().hex}"

    def hear(self, body: Body) -> None:
        """Takes any answer to a patch."""
        if isinstance(log_time_ms := body.get("log_time_ms"), int):
            self._ahead_ms = log_time_ms - time.monotonic() * 1000
