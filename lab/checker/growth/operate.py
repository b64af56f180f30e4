"""Does what docs/operating.md tells an operator to do, and notes how each command ended."""

import re
import subprocess
import time
from contextlib import contextmanager

from . import rules
from .session import SETTLE_LIMIT_S, answers

STOP_LIMIT_S = 30
LOST_BESIDE_RESTART = "the disk of {} was lost while another node had restarted"


class Stuck(Exception):
    """The cluster did not get where the plan needs it, which has been reported."""


class Operator:
    def __init__(self, session, machine):
        self.session, self.machine, self.clock = session, machine, session.clock
        self.members, self.spare = list(machine.nodes)[:3], list(machine.nodes)[3:]
        self.leaving, self.emptied = set(), set()

    def command(self, *words, via=None):
        endpoints = ",".join(self.machine.nodes[node] for node in via or self.members)
        command, sent = [*self.machine.command, *words, "--endpoints", endpoints], self.clock.now()
        done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        line = {"words": words, "sent": sent, "got": self.clock.now(), "exit": done.returncode}
        # A network with only loopback draws a warning, which is no reason for anything.
        lines = (done.stdout + done.stderr).splitlines()
        line["said"] = "\n".join(text for text in lines if "MacAddressUtil" not in text)
        self.session.note("commands", line)
        return line

    def insist(self, *words):
        """Every command is safe to repeat."""
        deadline = self.clock.now() + SETTLE_LIMIT_S
        while (line := self.command(*words))["exit"]:
            if self.clock.now() > deadline:
                self.session.report("a sensible command kept failing", line)
                raise Stuck
            if status := self.session.any_status():
                self.override_if_asked(status)
            time.sleep(1)

    def expect_refusal(self, why, *words, via=None):
        """The reason given must match the pattern `why`."""
        line = self.command(*words, via=via)
        if line["exit"] == 0 or not re.search(why, line["said"]):
            self.session.report("an unsafe command was not refused with a reason", why, line)
        self.session.count("commands refused", why, line["said"])

    def settle(self):
        status = self.session.wait_for(self.is_settled)
        self.check_alive()
        if not status:
            self.session.report("did not become balanced", self.members, self.session.any_status())
            raise Stuck
        self.emptied.clear()  # Every replica is whole again, so no lost disk excuses an override.
        rules.check_layout(status, self.session.report)
        return status

    def is_settled(self, status):
        self.override_if_asked(status)
        return rules.is_settled(status, self.members)

    def override_if_asked(self, status):
        """Only a disk that forgot a replica beside a restart may need an override, which loses nothing."""
        findings = " ".join(status["alarms"] + status["warnings"])
        asked = any(LOST_BESIDE_RESTART.format(node) in findings for node in self.emptied)
        if asked and all(map(self.session.status, self.members)):
            # The storm may hold a database down until the cluster has settled.
            down = [name for name in self.machine.databases if name not in self.machine.processes]
            without = [f"--without-database={name}" for name in down]
            self.command("nodes", "override-guard", "--yes", *without)

    def check_alive(self):
        self.note_ended(self.machine.ended(list(self.machine.processes)))

    def note_ended(self, ended):
        for name, code in ended.items():
            if name not in self.leaving:
                self.session.report("a process stopped by itself", name, code)

    def start_spare(self, name=None):
        node = self.spare.pop(0)
        self.machine.configure(node, self.members, name)
        self.machine.start(node)
        self.wait_until_listening(node)
        return node

    def wait_until_listening(self, node):
        while not (answers(self.machine.nodes[node], "/healthz") or self.machine.ended([node])):
            time.sleep(0.2)

    def set_members(self, members):
        self.members = members
        for node in members:
            self.machine.configure(node, members)

    def add(self, nodes):
        for member in self.members:
            self.machine.configure(member, self.members + nodes)
        self.insist("nodes", "add", *(self.machine.nodes[node] for node in nodes))
        self.set_members(self.members + nodes)

    def split(self, shard):
        self.insist("shards", "split", str(shard["id"]), "--until", str(shard["range"]["until"]), "--yes")

    def remove(self, node, *how):
        self.leaving.add(node)
        self.insist("nodes", "remove", node, "--yes", *how)
        self.set_members([member for member in self.members if member != node])

    def replace(self, old, new):
        self.leaving.add(old)
        self.insist("nodes", "replace", old, self.machine.nodes[new], "--yes")
        self.set_members([member for member in self.members if member != old] + [new])

    def see_it_stop(self, node):
        try:
            self.machine.processes[node].wait(STOP_LIMIT_S)
        except subprocess.TimeoutExpired:
            self.session.report("a removed node did not stop", node)
        self.machine.stop([node])

    @contextmanager
    def noted(self, file, line):
        began = self.clock.now()
        try:
            yield
        finally:
            self.session.note(file, {**line, "from": began, "to": self.clock.now()})

    def fault(self, fault, targets):
        return self.noted("faults", {"fault": fault, "targets": list(targets)})
