import math
import random
import time
from collections.abc import Iterator

# The monotonic clock stands still while a machine is suspended, and the nodes forget a patch's key
# after a day. So a call also ends once the wall clock is this far past its beginning.
_LONGEST_CALL_SECONDS = 3600


class Deadline:
    def __init__(self, timeout_ms: int) -> None:
        self.timeout_ms = timeout_ms
        self._end = time.monotonic() + timeout_ms / 1000
        self._wall_end = time.time() + _LONGEST_CALL_SECONDS

    def seconds_left(self) -> float:
        return 0 if time.time() > self._wall_end else max(0, self._end - time.monotonic())

    def millis_left(self) -> int:
        return math.ceil(self.seconds_left() * 1000)

    def is_over(self) -> bool:
        return self.seconds_left() == 0

    def cap(self, seconds: float) -> float:
        return min(seconds, self.seconds_left())


def backoff() -> Iterator[float]:
    """Pauses in seconds that grow, with jitter, so that clients which failed together do not retry together."""
    ceiling = 0.02
    while True:
        yield random.uniform(ceiling / 2, ceiling)
        ceiling = min(2 * ceiling, 0.4)
