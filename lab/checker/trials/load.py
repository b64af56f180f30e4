"""The load of a trial: HTTP clients, probes that wait for nobody, and processes of Java callers."""

import asyncio
import itertools
import multiprocessing
import random
import signal
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path

from ..databases.clients import LedgerClient
from ..databases.expected import LEDGER
from ..growth.machine import JAVA
from ..growth.network import FIRST_GROUP, nft
from ..growth.rules import is_in
from ..load import TIMEOUT_S
from ..record import Recorder

PROBE_EVERY_S = 0.2
BALLAST = "pharmacy"
BALLAST_BYTES = 256 * 1024
# The first keeps the default. Shorter leases allow many more freezes in a run.
LEASES_MS = (2000, 200, 200, 200, 200)


class TrialClient(LedgerClient):
    """Half of the requests allow unknown parts, and some of those then try to write one."""

    async def send(self, request, node=None):
        if request["kind"] in ("read", "lock") or "resent" not in request and "headers" in request:
            request.setdefault("allows_unknown", self.random.random() < 0.5)
        return await super().send(request, node)

    def draw_entity(self):
        hottest = self.random.random() < 0.1
        return f"hot/{self.random.randrange(3)}" if hottest else super().draw_entity()

    def commit_for(self, entity, grant):
        commit = super().commit_for(entity, grant)
        for database in grant.get("unknown_parts", ()) if self.random.random() < 0.7 else ():
            commit["body"]["parts"].pop(database, None)
        return commit


class Prober(LedgerClient):
    async def probe(self, shard):
        keys = (f"probe/{self.name}.{n}" for n in itertools.count())
        self.databases, self.shard = [], shard["id"]
        await self.patch(next(key for key in keys if is_in(key, [shard["range"]])))
        self.close()

    async def write_until_settled(self, request):
        return await self.send(request)

    async def send(self, request, node=None):
        return await super().send({**request, "shard": self.shard, "allows_unknown": True})

    async def weigh(self):
        """Large commits fill a node's buffers. Patches would use up the receipts' budget."""
        path = f"/v1/entities/ballast-{self.random.randrange(100)}"
        exchange = self.connections[self.home].exchange
        status, _, grant = await exchange("POST", f"{path}/lock", {}, {}, TIMEOUT_S)
        if status == 200:
            parts = {BALLAST: self.random.randbytes(BALLAST_BYTES // 2).hex()}
            body = {"token": grant["token"], "parts": parts}
            status, _, _ = await exchange("POST", f"{path}/commit", body, {}, TIMEOUT_S)
        self.close()
        return status == 200


def run_probes(options, clock, shards, ballast, stop):
    recorder, names = Recorder(options.record, "prober"), itertools.count()
    weights = []

    def prober(node):
        return Prober(f"p{next(names)}", node, options, clock, recorder)

    async def run():
        async with asyncio.TaskGroup() as tasks:
            while not stop.is_set():
                for node in options.nodes:
                    for shard in shards:
                        tasks.create_task(prober(node).probe(shard))
                    if ballast:
                        weights.append(tasks.create_task(prober(node).weigh()))
                await asyncio.sleep(PROBE_EVERY_S)

    asyncio.run(run())
    recorder.close()
    if ballast and not any(saved.result() for saved in weights):
        raise RuntimeError("No large commit was saved, so the disks were not under load.")


@contextmanager
def probes(session, ballast=False):
    stop = multiprocessing.Event()
    arguments = (session.options, session.clock, session.status()["shards"], ballast, stop)
    process = multiprocessing.Process(target=run_probes, args=arguments, daemon=True)
    process.start()
    yield
    stop.set()
    process.join()
    if process.exitcode:
        raise RuntimeError("The probes failed, so the record is incomplete.")


class Callers:
    """Each process runs in a group of its own, so that its connections can be cut."""

    def __init__(self, session, count, groups, threads, rest_ms):
        self.session, self.options = session, session.options
        self.groups = {f"java{n}": FIRST_GROUP + 100 + n for n in range(count)}
        self.leases_ms = dict(zip(self.groups, LEASES_MS))
        self.processes, self.stop, self.freezers = {}, threading.Event(), []
        classes = self.options.dir / "classes"
        path = ["-cp", f"{self.options.jars}/*:{classes}"]
        source = Path(__file__).with_name("Callers.java")
        subprocess.run(["javac", "-proc:none", *path, "-d", classes, source], check=True)
        databases = ",".join([LEDGER, *session.departments])
        for name, group in self.groups.items():
            nft(
                f"add rule inet checker marks meta skgid {group} ct state new ct mark set {group}",
                f"add chain inet checker {name} {{ type filter hook input priority 0; }}",
            )
            command = [*JAVA, *path, "Callers", name, ",".join(self.options.nodes.values())]
            command += [databases, groups, self.options.seed, threads, rest_ms]
            command += [self.leases_ms[name]]
            with (session.folder / f"calls-{name}.jsonl").open("w") as file:
                pipes = {"stdin": subprocess.PIPE, "stdout": file}
                self.processes[name] = subprocess.Popen(map(str, command), group=group, **pipes)

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        self.stop.set()
        for freezer in self.freezers:
            freezer.join()
        for process in self.processes.values():
            process.kill() if failure else process.stdin.close()
        codes = {name: process.wait() for name, process in self.processes.items()}
        if any(codes.values()) and not failure:
            raise RuntimeError(f"A Java process failed, so the record is incomplete: {codes}")

    def keep_freezing(self):
        for name in self.processes:
            self.freezers.append(threading.Thread(target=self.freeze_often, args=(name,)))
            self.freezers[-1].start()

    def freeze_often(self, name):
        """Stops the process, or holds back all that is sent to it, for longer than its lease."""
        draw, lease_s = random.Random(f"{self.options.seed}{name}"), self.leases_ms[name] / 1000
        while not self.stop.wait(lease_s * draw.uniform(4, 16)):
            how = draw.choice(("frozen", "frozen", "deaf"))
            seconds = lease_s + draw.uniform(0.1, 0.6)
            self.session.note("freezes", process=name, how=how, seconds=seconds)
            if how == "frozen":
                self.processes[name].send_signal(signal.SIGSTOP)
                self.stop.wait(seconds)
                self.processes[name].send_signal(signal.SIGCONT)
            else:
                answers = f"ct mark {self.groups[name]} ct direction reply"
                nft(f"add rule inet checker {name} {answers} drop")
                self.stop.wait(seconds)
                nft(f"flush chain inet checker {name}")

    def cut_from(self, name, ports):
        """Lasts until the network is healed."""
        rule = f"add rule inet checker cuts ct mark {self.groups[name]} tcp"
        nft(*(f"{rule} {side} {its} drop" for its in ports for side in ("sport", "dport")))
