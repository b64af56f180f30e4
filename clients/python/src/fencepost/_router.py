"""One request and all its copies. The only place that decides whether those were refused or are unknown."""

import asyncio
import random
import secrets
from collections.abc import Callable, Sequence
from typing import Literal, TypeVar

from ._budget import RetryBudget
from ._errors import RefusedError, UnknownOutcomeError
from ._keys import MadeUpKeys
from ._link import Answer, Copy, Link, NoAnswer
from ._timing import Deadline, TurnTimes, backoff
from ._values import Body

T = TypeVar("T")

# A bare patch has no identity, so a second copy would be a second patch.
Kind = Literal["read", "await", "lock", "renew", "commit", "patch", "bare patch"]

# The copies of one request whose fate is open.
_Out = dict[asyncio.Task[Answer | NoAnswer], Link]

# A node waits 3 s for an election, so a copy gets longer than that before another is sent.
_PATIENCE_IN_SILENCES = 2.5

# So that a node's death, or an election, never makes a call wait for the budget.
_COPIES_OUTSIDE_BUDGET = 3

# The only refusals that speak for every copy of a write, and not just for the one answered.
_SETTLING = {"FENCED", "LOCK_TIMEOUT", "PRECONDITION_FAILED", "BACKLOG_FULL"}

# The refusals that another try may get past. They come without a look at a patch's receipt.
PASSING = {"BUSY", "NO_QUORUM"}


class Router:
    """Keeps to one node for as long as that serves, since any node answers for any entity."""

    def __init__(self, links: Sequence[Link], silence_seconds: float) -> None:
        self._links = links
        self._turn = random.randrange(len(links))
        self._budget = RetryBudget()
        self.keys = MadeUpKeys()
        self.turn_times = TurnTimes()
        self.client_name = secrets.token_hex(8)
        self.patience_seconds = _PATIENCE_IN_SILENCES * silence_seconds

    async def send(
        self, kind: Kind, next_copy: Callable[[], Copy], read: Callable[[Body], T | None], deadline: Deadline
    ) -> T:
        """Sends copies until one has an answer that is final, or time is up.

        A write is in doubt from the moment that one of its copies has a fate that the client will
        never hear of. From then on only success or a settling refusal ends it.
        `read` takes the body of a 200, and gives `None` if that is not what a node would say.
        """
        out: _Out = {}
        try:
            return await self._send(kind, next_copy, read, deadline, out)
        finally:
            for copy in out:
                copy.cancel()

    async def _send(
        self, kind: Kind, next_copy: Callable[[], Copy], read: Callable[[Body], T | None], deadline: Deadline, out: _Out
    ) -> T:
        pauses = backoff()
        troubles: dict[str, str] = {}
        in_doubt = waited_for_lock = False
        copies = lost_copies = 0
        busy: RefusedError | None = None

        while not deadline.is_over() and not (in_doubt and kind == "bare patch"):
            # A slow link looks like a dead one, so each round of the nodes gets twice the time.
            silences = 2 ** min(lost_copies // len(self._links), 20)
            out[asyncio.create_task(self._link().send(next_copy(), deadline, silences))] = self._link()
            patience = None if kind in ("lock", "await", "bare patch") else self.patience_seconds * silences
            link, fate = await _first_fate(out, patience)

            if isinstance(fate, Answer):
                self.keys.hear(fate.body)
            if isinstance(fate, Answer) and fate.status == 200 and (result := read(fate.body)) is not None:
                self._budget.served()
                return result
            refusal = _refusal_in(fate)
            if refusal and (refusal.code in _SETTLING if in_doubt else refusal.code not in PASSING):
                raise refusal
            if not refusal and (isinstance(fate, Answer) or fate.may_have_arrived):
                in_doubt = kind in ("commit", "patch", "bare patch")
                lost_copies += 1
            troubles[link.origin] = str(refusal or _trouble_in(fate))
            if isinstance(fate, NoAnswer) and fate.may_have_arrived and deadline.is_over():
                # The call cut this copy short, which alone says nothing against the node.
                waited_for_lock = kind == "lock" and not link.serves_nobody()
                if link.serves_nobody():
                    self._leave(link)
                break
            busy = refusal if refusal and refusal.code == "BUSY" else None
            self._leave(link)
            await asyncio.sleep(deadline.cap(next(pauses) + _demanded_pause(kind, fate)))
            copies += 1
            # Begun work never waits: a lease runs, a write must be settled, or a copy may yet be answered.
            if copies >= _COPIES_OUTSIDE_BUDGET and not (kind in ("commit", "renew") or in_doubt or out):
                await _await_turn(self._budget.ask(), deadline)

        heard = "".join(f"\n  {origin}: {trouble}" for origin, trouble in troubles.items())
        if in_doubt:
            raise UnknownOutcomeError(f"No leader said which.{heard}")
        if waited_for_lock:
            raise busy or RefusedError("LOCK_TIMEOUT", "The lock was not granted in time. Try again.")
        raise busy or RefusedError("NO_QUORUM", f"No leader answered. See `fencepost status`.{heard}")

    async def tell(self, copy: Copy, deadline: Deadline) -> None:
        """Sends one copy, whatever becomes of it."""
        await self._link().send(copy, deadline, 1)

    def _link(self) -> Link:
        return self._links[self._turn % len(self._links)]

    def _leave(self, link: Link) -> None:
        """Many calls may fail on one node at once, and must not each move the client on."""
        if self._link() is link:
            self._turn += 1


async def _await_turn(turn: asyncio.Future[None], deadline: Deadline) -> None:
    try:
        while not turn.done() and not deadline.is_over():
            await asyncio.wait([turn], timeout=deadline.seconds_left())
    finally:
        turn.cancel()


async def _first_fate(out: _Out, patience: float | None) -> tuple[Link, Answer | NoAnswer]:
    """A copy that is only overdue stays out, since it may have a place in line for a lock."""
    done, _ = await asyncio.wait(out, timeout=patience, return_when=asyncio.FIRST_COMPLETED)
    for copy in done:
        return out.pop(copy), copy.result()
    return next(reversed(out.values())), NoAnswer("no answer")


def _refusal_in(fate: Answer | NoAnswer) -> RefusedError | None:
    """Only a node's own word counts. A proxy's 502 says nothing of what the node did."""
    if isinstance(fate, Answer) and fate.body.get("outcome") == "refused" and isinstance(fate.body.get("code"), str):
        return RefusedError(fate.body["code"], str(fate.body.get("detail")))
    return None


def _trouble_in(fate: Answer | NoAnswer) -> str:
    if isinstance(fate, NoAnswer):
        return fate.trouble
    if fate.body.get("code") == "OUTCOME_UNKNOWN":
        return f"OUTCOME_UNKNOWN: {fate.body.get('detail')}"
    return f"an unexpected {fate.status}"


def _demanded_pause(kind: Kind, fate: Answer | NoAnswer) -> float:
    """Work under a grant does not wait for `Retry-After`: its lease runs, and others wait for it."""
    if isinstance(fate, NoAnswer) or kind in ("commit", "renew"):
        return 0
    return min(fate.retry_after_seconds, 60) * random.uniform(1, 1.5)
