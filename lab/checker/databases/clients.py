"""The usual clients, except that each write names the ledger and some of the real databases."""

import asyncio
import json
import multiprocessing

from ..load import Client
from ..record import Recorder
from .expected import GROUPS, LEDGER

LOOK_EVERY_S = 0.1


class Orders:
    """What the plan tells the clients' processes: which databases to name, to idle, or to stop."""

    def __init__(self, folder):
        self.path = folder / "orders.json"
        self.now = {"databases": [], "state": "idle"}

    def give(self, **changes):
        self.now.update(changes)
        self.path.with_suffix(".new").write_text(json.dumps(self.now))
        self.path.with_suffix(".new").replace(self.path)

    async def follow(self):
        while self.now["state"] != "stop":
            self.now = json.loads(self.path.read_text())
            await asyncio.sleep(LOOK_EVERY_S)


class LedgerClient(Client):
    async def work(self, orders, rest_s):
        actions = (self.read, self.update, self.patch, self.send_late_copy)
        while orders.now["state"] != "stop":
            self.databases = orders.now["databases"]
            if orders.now["state"] == "work":
                await self.random.choices(actions, (15, 45, 35, 5))[0](self.draw_entity())
            await asyncio.sleep(rest_s if orders.now["state"] == "work" else LOOK_EVERY_S)
        self.close()

    def close(self):
        for connection in self.connections.values():
            connection.close()

    def draw_entity(self):
        group = self.random.choices(list(GROUPS), (1, 5, 4))[0]
        return f"{group}/{self.random.randrange(GROUPS[group])}"

    def draw_databases(self):
        return [LEDGER, *(super().draw_databases() if self.databases else ())]

    def commit_for(self, entity, grant):
        commit = super().commit_for(entity, grant)
        count = grant["parts"].get(LEDGER, {}).get("count", 0) + 1
        commit["body"]["parts"][LEDGER] = {"count": count, "by": commit["write"]}
        return commit

    async def save(self, entity, *databases):
        """One patch for some real databases, sent until it is saved. Returns its token."""
        write = self.new_write()
        operations = [
            {"op": "increment", "path": "/count", "value": 1},
            {"op": "add", "path": "/by", "value": write},
        ]
        body = {"parts": dict.fromkeys((LEDGER, *databases), operations)}
        request = {"kind": "patch", "entity": entity, "write": write, "body": body}
        request["headers"] = {"Idempotency-Key": write}
        for _ in range(100):
            if (done := await self.send(request, self.draw_node()))["status"] == 200:
                return done["answer"]["version"]
            request["resent"] = True
        raise RuntimeError(f"Could not save a patch: {done}")


def run_process(kind, index, options, clock):
    recorder, orders = Recorder(options.record, index), Orders(options.record)
    nodes = list(options.nodes)

    async def run_clients():
        clients = [
            kind(f"{index}.{n}", nodes[(index + n) % len(nodes)], options, clock, recorder)
            for n in range(options.clients)
        ]
        work = (client.work(orders, options.rest_ms / 1000) for client in clients)
        await asyncio.gather(orders.follow(), *work)

    try:
        asyncio.run(run_clients())
    finally:
        recorder.close()


def start(kind, options, clock):
    processes = [
        multiprocessing.Process(target=run_process, args=(kind, n, options, clock), daemon=True)
        for n in range(options.processes)
    ]
    for process in processes:
        process.start()
    return processes
