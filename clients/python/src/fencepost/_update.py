"""The loop of lock, run and commit."""

import asyncio
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

from ._background import Background
from ._errors import RefusedError, UnknownPartError
from ._link import Copy, post
from ._timing import Deadline, backoff
from ._values import Body, Change, EntityRecord, UpdateResult, record_in, write_body

UpdateFunction = Callable[[EntityRecord], Mapping[str, object] | Change]

_RENEWALS_PER_LEASE = 3


@dataclass(frozen=True)
class Grant:
    token: int
    lease_ms: int
    record: EntityRecord


@dataclass(frozen=True)
class Update:
    background: Background
    path: str
    decide: UpdateFunction
    lease_ms: int
    wait_for: Sequence[str]
    only: Sequence[str] | None
    headers: Mapping[str, str]
    deadline: Deadline

    def run(self) -> UpdateResult:
        pauses = backoff()
        lacked: UnknownPartError | None = None
        while not self.deadline.is_over():
            try:
                grant = self.background.run(self._acquire())
            except RefusedError as refusal:
                if lacked and refusal.code == "LOCK_TIMEOUT":
                    break
                raise
            result = lacked = None
            try:
                with self.background.router.turn_times.timing():
                    result = self._take_turn(grant)
            except UnknownPartError as error:
                if error.reason or set(error.databases).isdisjoint(grant.record.unknown_parts):
                    raise
                lacked = error
            finally:
                if not (result and result.changed):
                    self._release(grant)
            if result:
                return result
            time.sleep(self.deadline.cap(next(pauses)))
        if lacked:
            raise RefusedError("BUSY", str(lacked)) from lacked
        raise RefusedError("LOCK_TIMEOUT", "The function did not finish under a grant in time.")

    def _take_turn(self, grant: Grant) -> UpdateResult | None:
        """Gives `None` only if nothing of this turn was or will be saved."""
        if self.deadline.is_over():
            return None
        renewing = self.background.start(self._renew_until_lost(grant))
        try:
            commit = self._commit_of(self.decide(grant.record), grant)
            if renewing.done() or self.deadline.is_over():
                return None
        finally:
            renewing.cancel()
        return self._commit(commit, grant) if commit else UpdateResult(grant.record.version, changed=False)

    def _commit_of(self, decision: object, grant: Grant) -> Copy | None:
        """Encodes it once, so that every copy is the same whatever the application does later."""
        change = Change(decision) if isinstance(decision, Mapping) else decision
        if not isinstance(change, Change):
            raise TypeError("The function must return a dict of parts or a Change, or {} to write nothing.")
        body = write_body(change.parts, change.events)
        databases = {*change.parts, *(event["database"] for event in body.get("events", ()))}
        if unknown := databases.intersection(grant.record.unknown_parts).difference(grant.record.hidden_parts):
            raise UnknownPartError(sorted(unknown))
        return post(self.path, "commit", {"token": grant.token, **body}, self.headers) if databases else None

    def _commit(self, commit: Copy, grant: Grant) -> UpdateResult | None:
        def read(body: Body) -> UpdateResult | None:
            return UpdateResult(grant.token, changed=True) if body.get("version") == grant.token else None

        try:
            return self.background.run(self.background.router.send("commit", lambda: commit, read, self.deadline))
        except RefusedError as refusal:
            # Only this says that no copy of the commit was or will be saved, and that a new one may be.
            if refusal.code == "FENCED":
                return None
            raise

    def _release(self, grant: Grant) -> None:
        """If it is lost, the lease ends the grant. The leader ignores it once it has accepted the commit."""
        release = post(self.path, "release", {"token": grant.token})
        self.background.finish_later(self.background.router.tell(release, Deadline(grant.lease_ms)))

    async def _acquire(self) -> Grant:
        # To give a request up would lose its place in line. But its connection may have died in
        # silence, and a lock that is free shows it.
        in_line = asyncio.create_task(self._wait_in_line())
        if_free = asyncio.create_task(self._ask_now_and_then())
        try:
            await asyncio.wait([in_line, if_free], return_when=asyncio.FIRST_COMPLETED)
            return (if_free if if_free.done() else in_line).result()
        finally:
            in_line.cancel()
            if_free.cancel()

    async def _wait_in_line(self) -> Grant:
        """A call that is short of time goes to the back, or a long line would serve only calls that are about to time out."""
        turn_ms = min(self.background.router.turn_times.needed_ms(), self.lease_ms, self.deadline.timeout_ms // 4)

        def wait_ms() -> int:
            left = self.deadline.millis_left()
            return left - turn_ms if left > turn_ms else left

        try:
            return await self._ask(wait_ms)
        except RefusedError as refusal:
            if refusal.code != "LOCK_TIMEOUT" or not 0 < self.deadline.millis_left() <= 2 * turn_ms:
                raise
            try:
                return await self._ask(self.deadline.millis_left)
            except RefusedError:
                raise refusal from None

    async def _ask_now_and_then(self) -> Grant:
        pause = self.background.router.patience_seconds
        while True:
            await asyncio.sleep(pause)
            with suppress(RefusedError):
                return await self._ask(lambda: 0)
            pause *= 2

    async def _ask(self, wait_ms: Callable[[], int]) -> Grant:
        terms: Body = {"lease_ms": self.lease_ms, "allow_unknown_parts": True}
        if self.wait_for:
            terms["wait_for"] = self.wait_for
        if self.only is not None:
            terms["only"] = self.only
        headers = {**self.headers, "Fencepost-Client": self.background.router.client_name}

        def next_copy() -> Copy:
            return post(self.path, "lock", {**terms, "wait_ms": wait_ms()}, headers)

        return await self.background.router.send("lock", next_copy, _grant_in, self.deadline)

    async def _renew_until_lost(self, grant: Grant) -> None:
        renewal = post(self.path, "renew", {"token": grant.token})
        sent = time.monotonic()
        with suppress(RefusedError):
            while True:
                await asyncio.sleep(sent + grant.lease_ms / 1000 / _RENEWALS_PER_LEASE - time.monotonic())
                sent = time.monotonic()
                await self.background.router.send("renew", lambda: renewal, lambda _: True, self.deadline)
        if self.deadline.is_over():
            # The function may run on for long. A lease that ran out would cost this client's other calls their places.
            self._release(grant)


def _grant_in(body: Body) -> Grant | None:
    token, lease_ms, record = body.get("token"), body.get("lease_ms"), record_in(body)
    return Grant(token, lease_ms, record) if record and isinstance(token, int) and isinstance(lease_ms, int) else None
