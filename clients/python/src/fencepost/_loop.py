"""An event loop that outlasts the main thread, and that a forked child cannot disturb."""

import asyncio
import os
import selectors
import socket
import threading
from concurrent.futures import Future
from typing import Any
from weakref import WeakSet


class Loop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        # A child would share an epoll set, and take its parent's sockets out of it.
        super().__init__(getattr(selectors, "PollSelector", selectors.DefaultSelector)())
        self.transports: WeakSet[asyncio.Transport] = WeakSet()
        _LOOPS.add(self)

    async def getaddrinfo(self, *arguments: Any, **named: Any) -> Any:
        """Python's executors take no work once the main thread has ended."""
        found: Future[Any] = Future()
        found.set_running_or_notify_cancel()

        def look_up() -> None:
            try:
                found.set_result(socket.getaddrinfo(*arguments, **named))
            except (OSError, ValueError) as error:
                found.set_exception(error)

        threading.Thread(target=look_up, name="fencepost-lookup", daemon=True).start()
        return await asyncio.wrap_future(found)


_LOOPS: WeakSet[Loop] = WeakSet()


def _let_go_of_the_parents_sockets() -> None:
    """Once it is collected, a TLS connection would say goodbye in the parent's name."""
    for transport in [transport for loop in _LOOPS for transport in loop.transports if not transport.is_closing()]:
        inherited = transport.get_extra_info("socket")
        if inherited and inherited.fileno() >= 0:
            with socket.socket() as unconnected:
                os.dup2(unconnected.fileno(), inherited.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_let_go_of_the_parents_sockets)
