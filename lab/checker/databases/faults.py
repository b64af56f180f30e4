"""Breaks the nodes and the database servers of a run on this machine."""

import random
import signal
import time
from contextlib import contextmanager

TAKES_HOLD_S = 0.2


class Faults:
    def __init__(self, session, machine):
        self.session, self.machine, self.clock = session, machine, session.clock
        self.nodes = list(session.options.nodes)
        self.random = random.Random(session.options.seed)

    def leader(self):
        return self.random.choice(self.session.status()["shards"])["leader"]

    @contextmanager
    def noted(self, fault, targets, **more):
        began = self.clock.now()
        yield
        span = {"from": began, "to": self.clock.now()}
        self.session.note("faults", fault=fault, targets=targets, **span, **more)

    @contextmanager
    def node(self, how):
        targets = self.nodes if how == "kill all" else [self.leader()]
        others = [node for node in self.nodes if node not in targets]
        if how == "cut":
            self.machine.network.drop(targets, others)
            self.machine.network.drop(others, targets)
            time.sleep(TAKES_HOLD_S)
        elif how == "pause":
            self.machine.send(targets, signal.SIGSTOP)
        else:
            self.session.expect(self.machine.stop(targets), {}, "a process stopped by itself")
        with self.noted(how, targets):
            yield
        if how == "cut":
            self.machine.network.heal()
        elif how == "pause":
            self.machine.send(targets, signal.SIGCONT)
        else:
            for node in targets:
                self.machine.start(node)

    @contextmanager
    def server(self, server, how):
        departments = [d for d in self.session.departments.values() if d.server is server]
        do, undo = self.ways_to_break(server, departments)[how]
        more = {"how": how, "open": server.open_transactions()}
        with self.noted("down", [department.name for department in departments], **more):
            do()
            yield
            undo()

    def ways_to_break(self, server, departments):
        def in_each(statement):
            return lambda: [department.sql(statement) for department in departments]

        network = self.machine.network
        return {
            "kill": (server.kill, server.start),
            "freeze": (lambda: server.send(signal.SIGSTOP), lambda: server.send(signal.SIGCONT)),
            "lose answers": (lambda: network.mute(server.port), network.unmute),
            "end sessions": (server.end_sessions, server.end_sessions),
            "read only": (lambda: server.read_only("on"), lambda: server.read_only("off")),
            "lose a table": (
                in_each("ALTER TABLE audit RENAME TO hidden;"),
                in_each("ALTER TABLE hidden RENAME TO audit;"),
            ),
        }
