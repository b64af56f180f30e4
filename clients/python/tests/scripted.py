"""Servers on loopback that answer as a test tells them to."""

import json
import threading
import unittest
from collections import defaultdict
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from unittest import mock

from fencepost import Fencepost

HANG_UP = "hang up"
STAY_SILENT = "stay silent"
FREEZE = "answer nothing more, not even a ping"


def grant(token: int, **more: object) -> tuple[int, object]:
    return 200, {"token": token, "lease_ms": 60_000, "version": 0, "parts": {}, **more}


def saved(version: int) -> tuple[int, object]:
    return 200, {"version": version, "parts": {}}


def refused(code: str) -> tuple[int, object]:
    status = {"INVALID": 400, "FORBIDDEN": 403, "BUSY": 429, "BACKLOG_FULL": 429, "NO_QUORUM": 503}.get(code, 409)
    return status, {"outcome": "refused", "code": code, "detail": "The script says so."}


class ScriptedTest(unittest.TestCase):
    """Two nodes share one script, whose last step for each action repeats. Calls time out only when it says so."""

    def setUp(self) -> None:
        self.script: dict[str, list[Any]] = defaultdict(lambda: [(200, {})])
        self.bodies: dict[str, list[bytes]] = defaultdict(list)
        self.ports: dict[str, list[int]] = defaultdict(list)
        self.keys: list[str | None] = []
        self.actors: dict[str, str | None] = {}
        self.client_names: list[str | None] = []
        self.frozen: set[int] = set()
        self.ended = threading.Event()
        self.clock = self.enterContext(mock.patch("fencepost._timing.time"))
        self.clock.monotonic.return_value = self.clock.time.return_value = 0
        self.nodes = [self._serve(), self._serve()]
        self.addCleanup(self.ended.set)
        self.client = self.enterContext(Fencepost(self.nodes, silence_ms=60_000))

    def too_late(self, step: object) -> object:
        def run() -> object:
            self.clock.monotonic.return_value += 1000
            return step

        return run

    def sent(self, action: str) -> list[Any]:
        return [json.loads(body) for body in self.bodies[action]]

    def answer(self, request: BaseHTTPRequestHandler) -> None:
        port = request.connection.getsockname()[1]
        action = request.path.rpartition("/")[2] if request.command != "PATCH" else "patch"
        body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        if port in self.frozen:
            self.ended.wait()
            return
        self.bodies[action].append(body)
        self.ports[action].append(port)
        self.actors[action] = request.headers.get("Fencepost-Actor")
        if action == "lock":
            self.client_names.append(request.headers.get("Fencepost-Client"))
        if action == "patch":
            self.keys.append(request.headers.get("Idempotency-Key"))
        steps = self.script[action]
        step = steps.pop(0) if len(steps) > 1 else steps[0]
        step = step() if callable(step) else step
        if step == FREEZE:
            self.frozen.add(port)
        if step in (FREEZE, STAY_SILENT):
            self.ended.wait()
        elif step != HANG_UP:
            with suppress(ConnectionError):
                request.send_response(step[0])
                request.send_header("Location", "/redirected")
                request.end_headers()
                request.wfile.write(step[1] if isinstance(step[1], bytes) else json.dumps(step[1]).encode())

    def _serve(self) -> str:
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                test.answer(self)

            do_POST = do_PATCH = do_GET

            def log_message(self, *_: Any, **__: Any) -> None:
                pass

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"
