"""One run on a founded cluster: the load, the operator's commands, and the evidence."""

import asyncio
import json
import shlex
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict

from ..observe import DIRECT, fetch_status, save_history, wait_until_drained, watch_status
from ..record import BUCKETS, Recorder, bucket_of, write_line
from . import clients
from .expected import LEDGER, Facts
from .servers import PASSWORD
from .tables import OPTIONS

COMMAND_LIMIT_S = 240


def eventually(look, wanted, limit_s=30):
    deadline = time.monotonic() + limit_s
    while (seen := look()) != wanted and time.monotonic() < deadline:
        time.sleep(0.3)
    return seen


class Session:
    client = clients.LedgerClient

    def __init__(self, options, clock, password_file):
        self.options, self.clock, self.password_file = options, clock, password_file
        self.folder = options.record
        self.folder.mkdir(parents=True)
        self.departments, self.facts = {}, {}
        records = [f"{self.folder.name}/{name}*" for name in ("status", "metrics", "commands")]
        self.secrets = [(PASSWORD, pattern) for pattern in ("cluster/**/*", *records)]
        self.orders = clients.Orders(self.folder)
        self.recorder, self.probes = Recorder(self.folder, "probes"), 0

    def note(self, file, **line):
        with (self.folder / f"{file}.jsonl").open("a") as lines:
            write_line(lines, {"at": self.clock.now(), **line})

    def expect(self, seen, promised, otherwise, *about):
        self.note("observations", seen=seen, promised=promised, otherwise=otherwise, about=about)

    def begin(self, *words):
        endpoints = ["--endpoints", ",".join(self.options.nodes.values())]
        command = [*shlex.split(self.options.fencepost), *map(str, words), *endpoints]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, text=True, **pipes)

    def finish(self, process):
        try:
            out, errors = process.communicate(timeout=COMMAND_LIMIT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            out, errors = process.communicate()
        words = process.args[len(shlex.split(self.options.fencepost)) : -2]
        words = [word.replace(PASSWORD, "...") for word in words]
        self.note("commands", words=words, code=process.returncode, out=out, errors=errors)
        return process.returncode, out

    def command(self, *words, code=0):
        """Runs a command that must end with the given exit code, and returns its output."""
        seen, out = self.finish(self.begin(*words))
        self.expect(seen, code, "a command ended with the wrong code", *words[:3])
        return out

    def prepare(self, department, filled=False):
        """Returns the arguments that add it. `check` makes the table that the trigger needs."""
        options = {"user": "fencepost", "password_file": str(self.password_file)}
        options["independent_entities"] = True
        path = self.folder / f"{department.name}.json"
        path.write_text(json.dumps({**options, **OPTIONS[department.way]}))
        arguments = [department.name, department.url, "--options", path]
        department.create()
        self.expect(eventually(self.all_nodes_are_up, True, 120), True, "a node did not come back")
        if department.way == "parts":
            self.command("database", "check", *arguments)
        if filled:
            department.fill()
        department.watch()
        self.departments[department.name] = department
        self.facts[department.name] = Facts(department.way, imported=filled)
        return arguments + ["--import"] * filled

    def add(self, arguments, called=None):
        began, (name, *others) = self.clock.now(), arguments
        self.command("database", "add", called or name, *others)
        self.facts[name].added, self.facts[name].called = (began, self.clock.now()), called
        self.name_too(called or name)

    def name_too(self, database):
        self.orders.give(databases=sorted({*self.orders.now["databases"], database}))

    def name_no_more(self, database):
        self.orders.give(databases=[n for n in self.orders.now["databases"] if n != database])

    def as_client(self, name, work):
        self.probes += 1
        name, home = f"{name}{self.probes}", next(iter(self.options.nodes))
        client = clients.LedgerClient(name, home, self.options, self.clock, self.recorder)

        async def run():
            try:
                return await work(client)
            finally:
                client.close()

        return asyncio.run(run())

    def status(self):
        while True:
            for address in self.options.nodes.values():
                if (status := fetch_status(address)) and status["complete"]:
                    return status
            time.sleep(0.2)

    def alarmed(self):
        return sorted(base["name"] for base in self.status()["databases"] if base["restore_alarms"])

    def all_nodes_are_up(self):
        statuses = map(fetch_status, self.options.nodes.values())
        return all(s and {node["state"] for node in s["nodes"]} == {"up"} for s in statuses)

    def drain(self):
        self.expect(wait_until_drained(self.options), True, "did not recover and drain by itself")

    def record(self, plan):
        self.orders.give()
        began, stop = self.clock.now(), threading.Event()
        processes = clients.start(self.client, self.options, self.clock)
        with ThreadPoolExecutor(len(self.options.nodes)) as pool:
            for node in self.options.nodes:
                pool.submit(watch_status, self.options, self.clock, node, stop)
            try:
                plan()
                self.orders.give(state="stop")
                for process in processes:
                    process.join()
                self.drain()
            finally:
                stop.set()
        if any(process.exitcode for process in processes):
            raise RuntimeError("A load process failed, so the record is incomplete.")
        self.save_evidence(began)

    def save_evidence(self, began):
        self.recorder.close()
        save_history(self.options, LEDGER)
        files = [(self.folder / f"evidence-{n}-all.jsonl").open("w") for n in range(BUCKETS)]
        for name, department in self.departments.items():
            for line in department.evidence():
                write_line(files[bucket_of(line["entity"])], {**line, "database": name})
        for file in files:
            file.close()
        for node, address in self.options.nodes.items():
            with DIRECT.open(f"http://{address}/metrics") as page:
                (self.folder / f"metrics-{node}.txt").write_bytes(page.read())
        facts = {name: asdict(one) for name, one in self.facts.items()}
        run = {"began": began, "ended": self.clock.now(), "facts": facts, "secrets": self.secrets}
        (self.folder / "run.json").write_text(json.dumps(run))
