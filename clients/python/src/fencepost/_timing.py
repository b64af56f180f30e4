import math
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager

# The monotonic clock stands still while a machine is suspended, and the nodes forget a patch's key
# after a day. So a call also ends once the wall clock is this far past its beginning.
_LONGEST_CALL_SECONDS = 3600

_TURN_MEMORY_SECONDS = 10
_MOST_WAY_SECONDS = 0.1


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


class TurnTimes:
    """How long this client's turns have lately taken. Threads may lose each other's entries, which does no harm."""

    def __init__(self) -> None:
        self._longest = self._longest_ended = 0.0

    @contextmanager
    def timing(self) -> Iterator[None]:
        began = time.monotonic()
        try:
            yield
        finally:
            ended = time.monotonic()
            if ended - began >= self._longest or ended - self._longest_ended > _TURN_MEMORY_SECONDS:
                self._longest, self._longest_ended = ended - began, ended

    def needed_ms(self) -> int:
        """The longest, and up to as much again for the grant's way. It is 0 before the first turn."""
        return math.ceil((self._longest + min(self._longest, _MOST_WAY_SECONDS)) * 1000)


def backoff() -> Iterator[float]:
    """Pauses in seconds that grow, with jitter, so that clients which failed together do not retry together."""
    ceiling = 0.02
    while True:
        yield random.uniform(ceiling / 2, ceiling)
        ceiling = min(2 * ceiling, 0.4)
