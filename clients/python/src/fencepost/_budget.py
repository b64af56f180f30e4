"""Bounds a client's repeats by what the cluster serves, however many calls wait."""

import asyncio
import random
from collections.abc import Callable

_EARNED_BY_SUCCESS = 1.125
_MEAN_TICK_SECONDS = 0.5
_MOST_SAVED = 8
_MOST_DOUBLINGS = 16


def _later(tick: Callable[[], None]) -> object:
    return asyncio.get_running_loop().call_later(_MEAN_TICK_SECONDS * random.uniform(0.5, 1.5), tick)


class RetryBudget:
    """A few of the calls that were turned away ask again on behalf of all.

    Each success earns a little more than one repeat. A lock may earn nothing for seconds, so time earns too,
    and ever faster until a call is turned away again. The newest go first, since the oldest are about to time out.
    """

    def __init__(self, later: Callable[[Callable[[], None]], object] = _later) -> None:
        self._later = later
        self._line: dict[asyncio.Future[None], None] = {}
        self._allowance: float = _MOST_SAVED
        self._quiet_ticks = 0
        self._is_ticking = False

    def ask(self) -> asyncio.Future[None]:
        """It is done when the repeat may be sent. Cancel it to leave the line."""
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        turn.add_done_callback(lambda _: self._line.pop(turn, None))
        self._line[turn] = None
        self._quiet_ticks = 0
        self._earn(0)
        return turn

    def served(self) -> None:
        self._earn(_EARNED_BY_SUCCESS)

    def _tick(self) -> None:
        self._is_ticking = False
        self._earn(2 ** min(self._quiet_ticks, _MOST_DOUBLINGS))
        self._quiet_ticks += 1

    def _earn(self, repeats: float) -> None:
        self._allowance += repeats
        while self._allowance >= 1 and self._line:
            turn, _ = self._line.popitem()
            if not turn.cancelled():
                self._allowance -= 1
                turn.set_result(None)
        self._allowance = min(self._allowance, _MOST_SAVED)
        if self._allowance < _MOST_SAVED and not self._is_ticking:
            self._is_ticking = True
            self._later(self._tick)
