"""Clients that use every kind of request, and record all that they send and get back."""

import asyncio
import multiprocessing
import random
from urllib.parse import quote

from . import departments
from .connection import Connection
from .outcomes import is_settled
from .record import Recorder

# Longer than the 3 s that a node waits for an election, so that what it says then is recorded.
TIMEOUT_S = 6
LEASE_MS = 1000
SHORT_LEASE_MS = 100
RESENDS = 12
HOT_ENTITIES = 24
WARM_ENTITIES = 2000
COLD_ENTITIES = 1_000_000
LATE_COPIES_KEPT = 50


class Client:
    """Starts all its work at one node, so that a cut-off node is asked for as long as it is cut."""

    def __init__(self, name, home, options, clock, recorder):
        self.name, self.home, self.clock, self.recorder = name, home, clock, recorder
        self.databases = list(options.databases)
        self.connections = {node: Connection(address) for node, address in options.nodes.items()}
        self.random = random.Random(f"{options.seed}/{name}")
        self.writes = 0
        self.has_events = getattr(options, "events", False)
        self.earlier_writes = []

    async def run(self, until):
        actions = (self.read, self.update, self.patch, self.patch_if_match, self.send_late_copy)
        while self.clock.now() < until:
            action = self.random.choices(actions, (25, 38, 27, 7, 3))[0]
            await action(self.draw_entity())
        for connection in self.connections.values():
            connection.close()

    def draw_entity(self):
        group, size = self.random.choices(
            (("hot", HOT_ENTITIES), ("warm é%", WARM_ENTITIES), ("cold", COLD_ENTITIES)), (1, 5, 4)
        )[0]
        return f"{group}/{self.random.randrange(size)}"

    def draw_databases(self):
        return self.random.sample(self.databases, self.random.randint(1, len(self.databases)))

    def draw_node(self):
        return self.random.choice(list(self.connections))

    def new_write(self):
        self.writes += 1
        return f"{self.name}.{self.writes}"

    def with_extras(self, body: departments.Json, write: str = "") -> departments.Json:
        if not self.has_events:
            return body
        body = departments.with_wait(body, self.databases, self.random)
        return departments.with_events(body, write, self.databases, self.random) if write else body

    async def send(self, request, node=None):
        kind, node = request["kind"], node or self.home
        method = {"read": "GET", "patch": "PATCH"}.get(kind, "POST")
        path = "/v1/entities/" + quote(request["entity"], safe="")
        if method == "POST":
            path += "/commit" if kind == "reuse" else f"/{kind}"
        if request.get("allows_unknown"):
            path += "?allow_unknown_parts=true"
        sent = self.clock.now()
        status, headers, answer = await self.connections[node].exchange(
            method, path, request.get("body"), request.get("headers", {}), TIMEOUT_S
        )
        done = {**request, "node": node, "sent": sent, "got": self.clock.now()}
        done.update(status=status, answer=answer)
        done.update({name: headers[name] for name in ("etag", "retry-after") if name in headers})
        self.recorder.add(done)
        if status <= 0 or status >= 429:
            await asyncio.sleep(0.05)
        return done

    async def write_until_settled(self, request):
        done = await self.send(request, self.draw_node() if self.random.random() < 0.2 else None)
        request = {**request, "resent": True}
        # Some writes are left unknown: those must end up in all of their databases or in none.
        for _ in range(RESENDS if self.random.random() < 0.8 else 0):
            if is_settled(done):
                break
            done = await self.send(request, self.draw_node())
        if done["status"] != 200 or self.random.random() < 0.01:
            self.earlier_writes = self.earlier_writes[-LATE_COPIES_KEPT:] + [request]
        return done

    async def read(self, entity):
        return await self.send({"kind": "read", "entity": entity})

    async def update(self, entity):
        manner = self.random.choices(
            ("plain", "freeze", "race", "abandon", "release", "renew", "reuse"),
            (930, 3, 5, 2, 20, 20, 20),
        )[0]
        lease_ms = SHORT_LEASE_MS if manner in ("freeze", "race", "abandon") else LEASE_MS
        body = self.with_extras({"lease_ms": lease_ms, "wait_ms": 1500})
        lock = await self.send({"kind": "lock", "entity": entity, "body": body})
        if lock["status"] != 200 or manner == "abandon":
            return
        grant = lock["answer"]
        if manner == "freeze":
            await asyncio.sleep(self.random.uniform(0.2, 3))
        elif manner == "race":
            await asyncio.sleep(lease_ms / 1000 * self.random.uniform(0.85, 1.02))
        elif manner in ("release", "renew"):
            await self.send({"kind": manner, "entity": entity, "body": {"token": grant["token"]}})
        done = await self.write_until_settled(self.commit_for(entity, grant))
        if manner == "reuse" and done["status"] == 200:
            await self.send({**self.commit_for(entity, grant), "kind": "reuse"}, self.draw_node())

    def commit_for(self, entity, grant):
        write = self.new_write()
        first, *others = self.draw_databases()
        parts = {
            database: {"count": grant["parts"].get(database, {}).get("count", 0) + 1, "by": write}
            for database in (first, *others)
        }
        parts.update({database: None for database in others if self.random.random() < 0.05})
        if self.random.random() < 0.01:
            parts[first] = None
        body = self.with_extras({"token": grant["token"], "parts": parts}, write)
        return {"kind": "commit", "entity": entity, "write": write, "body": body}

    async def patch(self, entity, headers=None):
        write = self.new_write()
        operations = [
            {"op": "increment", "path": "/count", "value": 1},
            {"op": "add", "path": "/by", "value": write},
        ]
        body = {"parts": {database: operations for database in self.draw_databases()}}
        body = self.with_extras(body, write)
        headers = headers or {}
        request = dict(kind="patch", entity=entity, write=write, body=body, headers=headers)
        if self.random.random() < 0.6:
            headers["Idempotency-Key"] = write
            await self.write_until_settled(request)
        else:
            await self.send(request)

    async def patch_if_match(self, entity):
        read = await self.read(entity)
        if read["status"] == 200:
            await self.patch(entity, {"If-Match": f'"{read["answer"]["version"]}"'})

    async def send_late_copy(self, _entity):
        if self.earlier_writes:
            await self.send(self.random.choice(self.earlier_writes), self.draw_node())


def run_process(index, options, clock, until):
    recorder = Recorder(options.record, index)
    nodes = list(options.nodes)

    async def run_clients():
        clients = [
            Client(f"{index}.{n}", nodes[(index + n) % len(nodes)], options, clock, recorder)
            for n in range(options.clients)
        ]
        await asyncio.gather(*(client.run(until) for client in clients))

    try:
        asyncio.run(run_clients())
    finally:
        recorder.close()


def start(options, clock, until):
    processes = [
        multiprocessing.Process(target=run_process, args=(index, options, clock, until))
        for index in range(options.processes)
    ]
    for process in processes:
        process.start()
    return processes
