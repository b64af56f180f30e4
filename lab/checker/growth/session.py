"""Records a run in which the members change, and notes what only an operator can see."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from ..observe import DIRECT, fetch_status, is_drained, save_history, watch_database, watch_status
from ..record import write_line
from . import rules
from .clients import Load, Roster, audit

SETTLE_LIMIT_S = 120
LOOK_EVERY_S = 0.25


def answers(address, path):
    try:
        DIRECT.open(f"http://{address}{path}", timeout=5).close()
    except (OSError, HTTPException):
        return False
    return True


class Session:
    """`options.nodes` lists every node that will ever run, the three founders first."""

    def __init__(self, options, clock):
        self.options, self.clock = options, clock
        self.roster = Roster(options.nodes)
        self.members = self.roster.names()
        self.strays = set()
        self.charter_version = 0
        self.lock = threading.Lock()

    def note(self, file, line):
        with self.lock, (self.options.record / f"{file}.jsonl").open("a") as opened:
            write_line(opened, line)

    def count(self, event, *evidence):
        self.note("seen", {"count": event, "at": self.clock.now(), "evidence": evidence})

    def report(self, violation, *evidence):
        self.note("seen", {"violation": violation, "at": self.clock.now(), "evidence": evidence})

    def status(self, node):
        status = fetch_status(self.options.nodes[node])
        return status if status and status.get("placement") else None

    def any_status(self):
        return next(filter(None, map(self.status, self.members)), None)

    def follow(self, node, stop):
        while not stop.wait(1):
            if status := self.status(node):
                self.learn(status)

    def note_first_ready(self, node, stop):
        while not stop.wait(LOOK_EVERY_S):
            if answers(self.options.nodes[node], "/readyz"):
                self.note("ready", {"node": node, "at": self.clock.now()})
                return

    def learn(self, status):
        with self.lock:
            if status["placement"]["charter_version"] >= self.charter_version:
                self.charter_version = status["placement"]["charter_version"]
                self.members = [n["name"] for n in status["nodes"] if n["standing"] != "gone"]
                self.roster.set([*self.members, *self.strays])

    def wait_for(self, condition, limit_s=SETTLE_LIMIT_S):
        """Returns a status once every member's own meets the condition, or None at the limit."""
        deadline = time.monotonic() + limit_s
        while time.monotonic() < deadline:
            for node in self.members:
                status = self.status(node)
                if not (status and condition(status)):
                    break
                self.learn(status)
            else:
                return status
            time.sleep(LOOK_EVERY_S)
        return None

    def record(self, plan):
        """The plan returns the names of those that should be the members in the end."""
        options, stop = self.options, threading.Event()
        options.record.mkdir(parents=True)
        began, load = self.clock.now(), Load(self.roster, options, self.clock)
        with ThreadPoolExecutor(3 * len(options.nodes) + len(options.databases)) as pool:
            watching = self.watch(pool, stop)
            try:
                try:
                    members = plan()
                finally:
                    load.end()
                ended = self.clock.now()
                last = self.wait_for(lambda s: is_drained(s) and rules.is_settled(s, members))
                run = {"began": began, "ended": ended, "drain_s": self.clock.now() - ended}
                if last:
                    rules.check_layout(last, self.report)
                    audit(self.roster, options, self.clock)
            finally:
                stop.set()
            for watcher in watching:
                watcher.result()
        run.update(drained=bool(last), databases=[*options.databases], growth=True)
        (options.record / "run.json").write_text(json.dumps(run))
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda database: save_history(options, database), options.databases))

    def watch(self, pool, stop):
        options = self.options
        watchers = [(watch_status, node) for node in options.nodes]
        watchers += [(watch_database, database) for database in options.databases]
        watching = [pool.submit(watch, options, self.clock, name, stop) for watch, name in watchers]
        joiners = list(options.nodes)[rules.REPLICAS :]
        watching += [pool.submit(self.note_first_ready, node, stop) for node in joiners]
        return watching + [pool.submit(self.follow, node, stop) for node in options.nodes]
