"""The way to one node, and whether it has fallen silent."""

import asyncio
from collections.abc import Mapping
from dataclasses import dataclass, field

import aiohttp
from yarl import URL

from ._json import decode, encode
from ._timing import Deadline
from ._values import Body

_LOOKS_PER_SILENCE = 4


@dataclass(frozen=True, repr=False)
class Copy:
    """A request as it is sent once."""

    method: str
    path: str
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)


# A node that is cut off from its peers answers it, but not with 200.
_PING = Copy("GET", "/readyz")


def post(path: str, action: str, body: Body, headers: Mapping[str, str] | None = None) -> Copy:
    return Copy("POST", f"{path}/{action}", encode(body), headers or {})


@dataclass(frozen=True, repr=False)
class Answer:
    status: int
    retry_after_seconds: float
    body: Body


@dataclass(frozen=True)
class NoAnswer:
    trouble: str
    may_have_arrived: bool = True


class Link:
    """A frozen node neither answers nor hangs up, and a lock may rightly wait for minutes, so pings tell them apart.

    Time is counted in looks, and not by a clock, so that no node is blamed for a pause of this process.
    """

    def __init__(self, origin: str, session: aiohttp.ClientSession, silence_seconds: float) -> None:
        self.origin = origin
        self._session = session
        self._silence_seconds = silence_seconds
        self._answers = 0
        self._ping: asyncio.Task[Answer | NoAnswer] | None = None
        self._unserved_seconds = 0.0
        self._counted_until = 0.0

    def serves_nobody(self) -> bool:
        """Whether copies have together waited out a silence in vain, though each may have been too short to tell."""
        return self._unserved_seconds >= self._silence_seconds

    async def send(self, copy: Copy, deadline: Deadline, silences: float) -> Answer | NoAnswer:
        """Gives up once the node has answered nothing for `silences` silences."""
        exchange = asyncio.create_task(self._exchange(copy, None))
        silent_looks = 0
        try:
            while silent_looks <= silences * _LOOKS_PER_SILENCE:
                answers, look = self._answers, deadline.cap(self._silence_seconds / _LOOKS_PER_SILENCE)
                await asyncio.wait([exchange], timeout=look)
                if exchange.done():
                    return exchange.result()
                self._count_unserved(look)
                if deadline.is_over():
                    break
                silent_looks = silent_looks + 1 if answers == self._answers else 0
                if self._ping is None or self._ping.done():
                    self._ping = asyncio.create_task(self._exchange(_PING, self._silence_seconds))
            return NoAnswer("no answer")
        finally:
            exchange.cancel()

    def _count_unserved(self, seconds: float) -> None:
        """Copies that wait side by side count once."""
        now = asyncio.get_running_loop().time()
        self._unserved_seconds += min(seconds, now - self._counted_until)
        self._counted_until = now

    async def _exchange(self, copy: Copy, seconds: float | None) -> Answer | NoAnswer:
        try:
            async with self._session.request(
                copy.method,
                URL(self.origin + copy.path, encoded=True),
                data=copy.body,
                headers={"Content-Type": "application/json", **copy.headers},
                # If a redirect were followed, a failure to connect would not show that nothing was sent.
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(total=seconds),
            ) as response:
                data = await response.read()
            self._answers += 1
            if copy is not _PING or response.status == 200:
                self._unserved_seconds, self._counted_until = 0, asyncio.get_running_loop().time()
            body = decode(data)
        except aiohttp.ClientConnectorError as error:
            return NoAnswer(str(error), may_have_arrived=False)
        except Exception as error:
            # Whatever failed, the copy may have left. The error's own message could quote a patient's data.
            return NoAnswer(type(error).__name__)
        if not isinstance(body, dict):
            return NoAnswer(f"status {response.status}, but not from Fencepost")
        retry_after = response.headers.get("Retry-After", "")
        return Answer(response.status, float(retry_after) if retry_after.isdecimal() else 0, body)
