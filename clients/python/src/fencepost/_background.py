"""The client's own thread. It renews leases and watches nodes while callers block or run their functions."""

import asyncio
import os
import ssl
import threading
from collections.abc import Coroutine, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any, TypeVar
from weakref import WeakSet

import aiohttp

from ._link import Link
from ._loop import Loop
from ._router import Router

T = TypeVar("T")


class Background:
    def __init__(self, origins: Sequence[str], silence_seconds: float, tls: ssl.SSLContext | None) -> None:
        self._process = os.getpid()
        self._changed = threading.Condition()
        self._unfinished = 0
        self._closed = False
        self._loop = Loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="fencepost", daemon=True)
        self._thread.start()
        self._session = self.run(_new_session(tls, self._loop.transports))
        self.router = Router([Link(origin, self._session, silence_seconds) for origin in origins], silence_seconds)

    @contextmanager
    def call(self) -> Iterator[None]:
        """Keeps the thread alive for one call, so that `close` cuts no write off from its outcome."""
        if os.getpid() != self._process:
            raise RuntimeError("A client does not survive a fork. Make one in each process.")
        with self._changed:
            if self._closed:
                raise RuntimeError("This client is closed.")
            self._count(1)
        try:
            yield
        finally:
            self._count(-1)

    def start(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        future = self.start(work)
        try:
            return future.result()
        finally:
            # The caller may have been interrupted.
            future.cancel()

    def finish_later(self, work: Coroutine[Any, Any, None]) -> None:
        """Only `close` waits for it."""
        self._count(1)
        self.start(work).add_done_callback(lambda _: self._count(-1))

    def close(self) -> None:
        if os.getpid() != self._process:
            return
        with self._changed:
            if self._closed:
                return
            self._closed = True
            self._changed.wait_for(lambda: self._unfinished == 0)
        self.run(self._hang_up())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _count(self, step: int) -> None:
        with self._changed:
            self._unfinished += step
            self._changed.notify_all()

    async def _hang_up(self) -> None:
        others = [task for task in asyncio.all_tasks() if task is not asyncio.current_task()]
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)
        # aiohttp would only begin the shutdown of a TLS connection, which the loop would not live to end.
        for transport in list(self._loop.transports):
            if not transport.is_closing():
                transport.abort()
        await self._session.close()


async def _new_session(tls: ssl.SSLContext | None, transports: WeakSet[asyncio.Transport]) -> aiohttp.ClientSession:
    class Connector(aiohttp.TCPConnector):
        async def connect(self, *arguments: Any, **named: Any) -> aiohttp.connector.Connection:
            connection = await super().connect(*arguments, **named)
            if connection.transport:
                transports.add(connection.transport)
            return connection

    # With a limit, those who wait for a lock could leave its holder no connection for the commit.
    return aiohttp.ClientSession(connector=Connector(limit=0, ssl=tls) if tls else Connector(limit=0))
