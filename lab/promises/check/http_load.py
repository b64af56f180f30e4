"""RECORD SEED NODES [final | backup SINCE UNTIL]. The HTTP callers. They wait for no answer before the next request, so a silent node hides nothing."""
import asyncio
import glob
import json
import random
import sys
import time
from urllib.parse import quote

import model

clock = time.monotonic
CROWD = 1500  # records of about 70 kB
SETTLING = {"FENCED", "LOCK_TIMEOUT", "PRECONDITION_FAILED", "BACKLOG_FULL"}


async def exchange(pool, port, request):
    while pool and pool[-1][0].at_eof():
        pool.pop()[1].close()
    reader, writer = pool.pop() if pool else await asyncio.open_connection("127.0.0.1", port)
    try:
        writer.write(request)
        lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
        headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines[1:])}
        body = await reader.readexactly(int(headers.get("content-length", 0)))
        while headers.get("transfer-encoding") == "chunked":
            size = int(await reader.readline(), 16)
            body += (await reader.readexactly(size + 2))[:-2]
            if not size:
                break
    except BaseException:
        writer.close()
        raise
    if headers.get("connection") == "close" or len(pool) > 150:
        writer.close()
    else:
        pool.append((reader, writer))
    return int(lines[0].split()[1]), body


class Callers:
    def __init__(self, folder, seed, nodes, name):
        self.folder, self.name, self.nodes, self.random = folder, name, nodes, random.Random(seed)
        self.keys = json.load(open(f"{folder}/keys.json"))
        self.record = open(f"{folder}/client-{name}.jsonl", "a")
        self.pools, self.tasks, self.repeatable, self.served, self.count, self.running = {}, set(), [], {}, 0, True
        self.query = ""

    def log(self, line):
        self.record.write(json.dumps(line, separators=(",", ":")) + "\n")

    def spawn(self, work):
        task = asyncio.ensure_future(work)
        self.tasks.add(task)
        task.add_done_callback(lambda done: (self.tasks.discard(done), done.cancelled() or done.result()))

    def any_node(self):
        return self.random.choice(sorted(self.nodes))

    async def send(self, node, method, path, body="", headers="", pool=None):
        data = body.encode()
        request = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n{headers}Content-Length: {len(data)}\r\n\r\n".encode() + data
        try:
            status, text = await asyncio.wait_for(exchange(self.pools.setdefault(node, []) if pool is None else pool, self.nodes[node], request), 7)
        except (OSError, EOFError, ValueError, KeyError, asyncio.TimeoutError):
            return 0, {}
        try:
            return status, json.loads(text)
        except ValueError:
            return status, {}

    async def call(self, kind, key, node, body="", headers="", pool=None, **more):
        """One request and its line in the record. Returns that line and the answer."""
        method, verb = {"get": ("GET", ""), "patch": ("PATCH", "")}.get(kind) or ("POST", "/" + kind)
        call = {"k": kind, "e": key, "c": self.name, "node": node, **more, "t0": clock()}
        try:
            status, answer = await self.send(node, method, f"/v1/entities/{quote(key, safe='')}{verb}" + self.query * (kind in ("get", "lock", "patch")), body, headers, pool)
        except asyncio.CancelledError:
            self.log({**call, "t1": clock(), "status": 0, "out": "unknown", "code": None})
            raise
        call.update(t1=clock(), status=status, **({"unknown": answer["unknown_parts"]} if "unknown_parts" in answer else {}))
        if kind == "get" and answer.get("code") == "NOT_FOUND":
            status, answer = 200, {"version": 0, "parts": {}}
        if status != 200:
            call.update(out="refused" if answer.get("outcome") == "refused" else "unknown", code=answer.get("code"), outcome=answer.get("outcome"))
        elif kind == "release":
            call.update(out="released")
        else:
            parts = model.fingerprint({name: model.digest(value) for name, value in answer.get("parts", {}).items()})
            if kind in ("get", "lock"):
                call.update(out="seen", v=answer["version"], f=parts, **({"token": answer["token"]} if kind == "lock" else {}))
            else:
                call.update(out="saved", version=answer["version"], **({"changed": parts} if kind == "patch" else {}))
        self.log(call)
        return call, answer

    def intend(self, key, **terms):
        self.count += 1
        self.log({"k": "write", "id": f"{self.name}-{self.count}", "e": key, "t": clock(), **terms})
        return f"{self.name}-{self.count}"

    def targets(self):
        return sorted({model.LEDGER, *self.random.choices(model.OTHERS, k=self.random.randrange(4))})

    async def write(self, kind, key, node, write, body, headers, repeatable, pool=None):
        """Sends a write, and most of those that end unknown again. A few are sent to two nodes at once."""
        again = lambda: self.call(kind, key, self.any_node(), body, headers, id=write, copy=True)
        if repeatable and self.random.random() < 0.03:
            self.spawn(again())
        call, _ = await self.call(kind, key, node, body, headers, pool, id=write)
        if repeatable and call["out"] == "unknown" and self.random.random() < 0.8:
            for _ in range(5):
                call, _ = await again()
                if call["out"] == "saved" or call["code"] in SETTLING or not self.running:
                    break
                await asyncio.sleep(0.5)
        if repeatable and len(body) < 5000:
            self.repeatable.append((clock(), again))
        return call

    async def patch(self, key, node, targets, keyed=None, pool=None, **terms):
        write = self.intend(key, patch=targets, **terms)
        steps = [{"op": "add", "path": "/id", "value": write}, {"op": "increment", "path": "/n", "value": 1}]
        parts = dict.fromkeys(targets, steps)
        if terms.get("never") == "test":
            parts[targets[-1]] = steps + [{"op": "test", "path": "/n", "value": -1}]
        headers = f'If-Match: "{terms["if"]}"\r\n' if "if" in terms else ""
        headers += f"Idempotency-Key: {write if keyed is True else keyed}\r\n" if keyed else ""
        return await self.write("patch", key, node, write, json.dumps({"parts": parts}), headers, keyed is True, pool)

    async def commit(self, key, node, grant, targets, size=0, **terms):
        count = lambda name: grant["parts"].get(name, {}).get("n", 0) + 1
        put = {name: None if name != model.LEDGER and not size and self.random.random() < 0.07 else count(name) for name in targets}
        write = self.intend(key, put=put, base=grant["version"], token=grant["token"], **terms, **({"size": size} if size else {}))
        parts = ",".join(f'"{name}":' + ("null" if n is None else model.text(write, n, size if name == model.BULK else 0)) for name, n in put.items())
        return await self.write("commit", key, node, write, '{"token":%d,"parts":{%s}}' % (grant["token"], parts), "", not terms)

    async def lock(self, key, node, lease=1000, wait=3000, **more):
        call, grant = await self.call("lock", key, node, json.dumps({"lease_ms": lease, "wait_ms": wait}), **more)
        return grant if call["out"] == "seen" else None

    async def anything(self):
        key, node, lot = model.draw_key(self.random, self.keys["hot"]), self.any_node(), self.random.random()
        if lot < 0.3:
            await self.call("get", key, node)
        elif lot < 0.5:
            call = await self.patch(key, node, self.targets(), keyed=lot < 0.43)
            if lot < 0.32 and call["out"] == "saved":
                await self.patch(key, self.any_node(), self.targets(), keyed=call["id"], never="reused")
        elif lot < 0.55:
            call, _ = await self.call("get", key, node)
            if call["out"] == "seen":
                await self.patch(key, self.any_node(), self.targets(), keyed=lot < 0.53, **{"if": call["v"]})
        elif lot < 0.56:
            await self.patch(key, node, self.targets(), never="test")
        elif lot < 0.64:
            if self.repeatable and clock() - (earlier := self.random.choice(self.repeatable))[0] < 500:
                await earlier[1]()
        elif lot < 0.645:  # an abandoned grant must end by itself
            key = f"abandoned/{self.count}-{self.random.random()}"
            if await self.lock(key, node, lease=300):
                await self.lock(key, self.any_node(), lease=10, wait=6000, heir=True)
        elif lot < 0.68:  # a writer that stalls: to the very end of its lease, or far beyond
            if grant := await self.lock(key, node, lease=60):
                await asyncio.sleep(self.random.choice([0.05, 0.055, 0.06, 0.065, 0.3, 2.5, 8]))
                await self.commit(key, self.any_node(), grant, self.targets())
        elif grant := await self.lock(key, node):
            if lot < 0.71:
                call, _ = await self.call("release", key, node, json.dumps({"token": grant["token"]}))
                if call["out"] == "released":
                    await self.commit(key, self.any_node(), grant, self.targets(), never="released")
            elif (await self.commit(key, node if lot < 0.9 else self.any_node(), grant, self.targets()))["out"] == "saved" and lot < 0.73:
                await self.commit(key, self.any_node(), grant, self.targets(), never="reused")

    async def probe(self, turn):
        keys, nodes = self.keys["probe"], sorted(self.nodes)
        key, node = keys[turn % len(keys)], nodes[turn // len(keys) % len(nodes)]
        call = await self.patch(key, node, [model.LEDGER] + [model.OTHERS[turn % len(model.OTHERS)]] * (self.random.random() < 12 / len(keys)))
        if call["out"] == "saved":
            self.served[key, node] = max(call["t0"], self.served.get((key, node), 0))

    async def report(self, _):
        """Tells the plan since when each node has saved a write of every range."""
        print(json.dumps({node: min(self.served.get((key, node), 0) for key in self.keys["probe"]) for node in self.nodes}), flush=True)

    async def every(self, rate, work, seconds=1e9):
        start, turn = clock(), 0
        while self.running and clock() < start + seconds:
            if len(self.tasks) < 3000:
                self.spawn(work(turn))
            turn += 1
            await asyncio.sleep(max(0, start + turn / rate - clock()))

    async def aim(self, node, keys, others, after, seconds, **_):
        """Writes through the others, and asks the victim. Connections opened beforehand let a thawed node see requests at once."""
        pool = []
        await asyncio.gather(*(self.send(node, "GET", "/healthz", pool=pool) for _ in range(100 if after else 0)))
        self.spawn(self.every(60 / model.THIN, lambda turn: self.patch(keys[turn % len(keys)], self.random.choice(others), [model.LEDGER]), after + seconds))
        await asyncio.sleep(after)

        async def ask(turn):
            key = self.random.choice(keys)
            if turn % 8 == 0:
                await self.lock(key, node, lease=10, wait=500, pool=pool)
            elif turn % 8 == 4:
                await self.patch(key, node, [model.LEDGER], pool=pool)
            else:
                await self.call("get", key, node, pool=pool)
        await self.every(100 / model.THIN, ask, seconds)
        await asyncio.sleep(7)
        for _, writer in pool:
            writer.close()

    async def bulk(self, keys, nodes, seconds, **_):
        async def put(turn):
            key, node = keys[turn % len(keys)], self.random.choice(nodes)
            if grant := await self.lock(key, node, lease=2000, wait=500):
                await self.commit(key, node, grant, [model.BULK, model.LEDGER], size=200_000)
        await self.every(50, put, seconds)

    async def churn(self, seconds, **_):
        """Replaces large values among small ones, and reads them back, so that the nodes fold records and clean their files."""
        async def work(_):
            key, node, lot = f"large/{int(900 * self.random.random() ** 2)}", self.any_node(), self.random.random()
            if lot < 0.25:
                await self.call("get", key, node)
            elif grant := await self.lock(key, node, lease=2000, wait=500):
                large = lot < 0.7
                await self.commit(key, node, grant, [model.BULK, model.LEDGER] if large else self.targets(), size=self.random.randrange(1000, 200_000) * large)
        await self.every(120, work, seconds)

    async def crowd(self, **_: object) -> None:
        """Keeps more records in use than a small cache holds. They grow, shrink and get small changes, and a few outgrow the cache."""
        async def work(turn: int) -> None:
            number = turn if turn < CROWD else int(CROWD * self.random.random() ** 2)
            key, node, lot = f"crowd/{number}", self.any_node(), 0 if turn < CROWD else self.random.random()
            if lot > 0.5:
                await self.call("get", key, node)
            elif grant := await self.lock(key, node, lease=2000, wait=500):
                size = self.random.randrange(1000, 140_000) * (lot < 0.3)
                await self.commit(key, node, grant, [model.BULK, model.LEDGER] if size else self.targets(), size=size)
        await self.every(120, work)

    async def load(self):
        for rate, work in (150 / model.THIN, lambda _: self.anything()), (len(self.nodes) * len(self.keys["probe"]) / min(model.THIN, 2), self.probe), (10, self.report):
            self.spawn(self.every(rate, work))
        while line := await asyncio.get_running_loop().run_in_executor(None, sys.stdin.readline):
            order = json.loads(line)
            if order["do"] == "nodes":
                self.nodes = order["nodes"]
            elif order["do"] == "allow_unknown_parts":
                self.query = "?allow_unknown_parts=true"
            else:
                self.spawn(getattr(self, order["do"])(**order))
        self.running = False
        if self.tasks:
            await asyncio.wait(self.tasks, timeout=1.5)

    async def final(self):
        """Reads every entity that anyone tried to write. Returns those that it could not."""
        lines = (line for path in glob.glob(f"{self.folder}/client-*.jsonl") for line in open(path, errors="replace"))
        keys, deadline = list({json.loads(line)["e"] for line in lines if '"k":"write"' in line and line.endswith("}\n")}), clock() + 60

        async def read():
            while keys and clock() < deadline:
                key = keys.pop()
                if (await self.call("get", key, self.any_node(), final=True))[0]["out"] != "seen":
                    keys.insert(0, key)
                    await asyncio.sleep(0.1)
        await asyncio.gather(*(read() for _ in range(24)))
        return keys


class BackupReader(Callers):
    """Reads a drill. Each answer goes on record as that of a read which lasted as long as the backup did."""

    def log(self, line: dict) -> None:
        if line["out"] == "seen":
            super().log({**line, "t0": float(sys.argv[5]), "t1": float(sys.argv[6]), "final": False})


if __name__ == "__main__":
    role = (sys.argv[4:] or ["http"])[0]
    callers = (BackupReader if role == "backup" else Callers)(sys.argv[1], int(sys.argv[2]), json.loads(sys.argv[3]), role)
    unread = asyncio.run(callers.load() if role == "http" else callers.final())
    callers.record.close()
    if unread and role == "backup":
        sys.exit(f"{len(unread)} entities could not be read")
