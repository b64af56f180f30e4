"""Clients that follow the members as a load balancer would, Java callers, and the last audit."""

import asyncio
import json
import multiprocessing
import random
import subprocess
import threading
from pathlib import Path

from ..load import Client
from ..record import Recorder, read_lines
from .rules import is_in

JAVA = "java"
JAVA_CALLERS = 12
AUDITED = 4000
AUDITORS = 24
# Receipts last 10 minutes, and the audit itself takes some of them.
RECEIPT_S = 480


class Follower(Client):
    def __init__(self, name, place, roster, options, clock, recorder):
        super().__init__(name, None, options, clock, recorder)
        self.place, self.roster, self.rest_s = place, roster, options.rest_ms / 1000

    def draw_node(self):
        return self.random.choice(self.roster.names())

    async def send(self, request, node=None):
        names = self.roster.names()
        done = await super().send(request, node or names[self.place % len(names)])
        if request["kind"] != "lock":
            await asyncio.sleep(self.rest_s)
        return done

    async def run_until(self, stop):
        while not stop.is_set():
            action = self.random.choices(
                (self.read, self.update, self.patch, self.patch_if_match, self.send_late_copy),
                (25, 38, 27, 7, 3),
            )[0]
            await action(self.draw_entity())


class Prober(Follower):
    """Keeps to some ranges, so that shards without a majority do not hold it up."""

    ranges = ()

    def draw_entity(self):
        while not is_in(entity := super().draw_entity(), self.ranges):
            pass
        return entity


class Roster:
    """The nodes that clients ask, shared between processes."""

    def __init__(self, nodes):
        self.nodes = list(nodes)
        self.bits = multiprocessing.RawValue("q", 0b111)

    def set(self, names):
        self.bits.value = sum(1 << self.nodes.index(name) for name in set(names))

    def names(self):
        bits = self.bits.value
        return [name for place, name in enumerate(self.nodes) if bits >> place & 1]


def run_process(index, roster, options, clock, stop):
    recorder = Recorder(options.record, index)

    async def run_clients():
        clients = [
            Follower(f"{index}.{n}", index + n, roster, options, clock, recorder)
            for n in range(options.clients)
        ]
        await asyncio.gather(*(client.run_until(stop) for client in clients))

    try:
        asyncio.run(run_clients())
    finally:
        recorder.close()


class Load:
    def __init__(self, roster, options, clock):
        self.options, self.clock, self.stop = options, clock, multiprocessing.Event()
        self.processes = [
            multiprocessing.Process(target=run_process, args=(n, roster, options, clock, self.stop))
            for n in range(options.processes)
        ]
        for process in self.processes:
            process.start()
        founders = ",".join(options.nodes[name] for name in roster.names())
        command = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        command += ["-cp", f"{options.jars}/*", Path(__file__).with_name("JavaLoad.java"), founders]
        command += [",".join(options.databases), options.seed, JAVA_CALLERS, options.rest_ms]
        self.calls = options.record / "java.jsonl"
        with self.calls.open("w") as file:
            self.java = subprocess.Popen(map(str, command), stdin=subprocess.PIPE, stdout=file)

    def end(self):
        self.stop.set()
        self.java.communicate()
        for process in self.processes:
            process.join()
        if self.java.returncode or any(process.exitcode for process in self.processes):
            raise RuntimeError("A load process failed, so the record is incomplete.")
        recorder = Recorder(self.options.record, JAVA)
        for call in read_lines(self.calls):
            # On Linux, Java's nanoTime is the same monotonic clock.
            times = {name: call[name] / 1e9 + self.clock.offset_s for name in ("sent", "got")}
            etag = f'"{call["answer"].get("version")}"'
            recorder.add({**call, **times, "node": JAVA, "etag": etag})
        recorder.close()
        self.calls.unlink()


def probe(nodes, ranges, seconds, options, clock):
    name, roster, stop = f"probe{int(clock.now())}", Roster(options.nodes), threading.Event()
    roster.set(nodes)
    recorder = Recorder(options.record, name)

    async def run_one(place):
        client = Prober(f"{name}.{place}", place, roster, options, clock, recorder)
        client.ranges = ranges
        await client.run_until(stop)

    async def run_all():
        asyncio.get_running_loop().call_later(seconds, stop.set)
        await asyncio.gather(*map(run_one, range(options.clients)))

    asyncio.run(run_all())
    recorder.close()


def has_receipt(request, now):
    if "Idempotency-Key" in request.get("headers", {}):
        return request["status"] in (200, 412)
    recent = now - request["sent"] < RECEIPT_S
    return request["kind"] == "commit" and request["status"] == 200 and recent


def audit(roster, options, clock):
    """Repeats settled writes from all of the run, and reads their entities, at today's owners."""
    now, paths = clock.now(), sorted(options.record.glob("requests-*"))
    settled = [
        json.dumps(request)
        for request in read_lines(*paths)
        if "resent" not in request and has_receipt(request, now)
    ]
    chosen = random.Random(options.seed).sample(settled, min(AUDITED, len(settled)))
    recorder = Recorder(options.record, "audit")

    async def repeat(place):
        client = Follower("audit", place, roster, options, clock, recorder)
        client.rest_s = 0
        while chosen:
            first = json.loads(chosen.pop())
            await client.send({**first, "resent": True, "first_status": first["status"]})
            await client.read(first["entity"])

    async def repeat_all():
        await asyncio.gather(*map(repeat, range(AUDITORS)))

    asyncio.run(repeat_all())
    recorder.close()
