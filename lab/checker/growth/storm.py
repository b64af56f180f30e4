"""Every kind of change, with faults that strike just before it or in the middle of its steps."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

HOLDS_S = (1, 4, 8)
STEP_LIMIT_S = 8
SIGNAL_TAKES_S = 0.2
ZOMBIE_S = 8
# With a dead node, a restart rightly waits for an operator. So those changes get no restarts.
WITHOUT_RESTART = ("pause", "cut", "deaf", "mute", "halves")
WITH_RESTART = ("kill", "kill_all", "old", "old", "empty")


class Storm:
    def __init__(self, operator, seed):
        self.operator, self.session, self.machine = operator, operator.session, operator.machine
        self.random = random.Random(seed)
        self.deck = []

    def run(self):
        changes = [self.add, self.split, self.add_two, self.drain, self.replace, self.split]
        for change in [*changes, self.replace_dead, self.drain_and_undo, self.declare_gone]:
            status = self.operator.settle()
            self.keep_disks()
            with self.outage() if self.random.random() < 0.6 else nullcontext():
                change(status)
                self.operator.settle()
            self.session.count("changes completed", change.__name__)

    def keep_disks(self):
        for node in self.operator.members:
            if not self.machine.has_old_disk(node) or self.random.random() < 0.3:
                with self.operator.fault("pause", [node]):
                    self.machine.keep_disk(node)

    @contextmanager
    def outage(self):
        database = self.random.choice(list(self.machine.databases))
        self.machine.stop([database])
        try:
            with self.operator.fault("down", [database]):
                time.sleep(3)
                yield
        finally:
            self.machine.start(database)

    def any_member(self):
        return self.random.choice(self.operator.members)

    def add(self, _status, count=1):
        nodes = [self.operator.start_spare() for _ in range(count)]
        self.disturb(lambda: self.operator.add(nodes))

    def add_two(self, status):
        self.add(status, 2)

    def split(self, status):
        shard = self.random.choice(status["shards"])
        self.disturb(lambda: self.operator.split(shard))

    def drain(self, _status):
        node = self.any_member()
        self.disturb(lambda: self.operator.insist("nodes", "drain", node))
        self.operator.settle()
        self.operator.remove(node)
        self.operator.see_it_stop(node)
        self.operator.settle()
        self.raise_from_the_dead(node)

    def drain_and_undo(self, _status):
        node = self.any_member()
        self.operator.insist("nodes", "drain", node)
        self.wait_for_step()
        self.disturb(lambda: self.operator.insist("nodes", "drain", node, "--undo"))

    def replace(self, _status):
        old, new = self.any_member(), self.operator.start_spare()
        self.disturb(lambda: self.operator.replace(old, new), early=False)
        self.operator.settle()
        self.operator.see_it_stop(old)

    def replace_dead(self, _status):
        old, new = self.any_member(), self.operator.start_spare()
        self.lose(old, lambda: self.operator.replace(old, new))

    def declare_gone(self, _status):
        node = self.any_member()
        self.lose(node, lambda: self.operator.remove(node, "--gone"))

    def lose(self, node, command):
        self.machine.keep_disk(node)
        with self.operator.fault("kill", [node]):
            self.operator.note_ended(self.machine.stop([node]))
            time.sleep(3)
            self.disturb(command, kinds=WITHOUT_RESTART)
            self.operator.settle()
        self.raise_from_the_dead(node)

    def raise_from_the_dead(self, node):
        """A removed node starts on a disk from when it was a member, and clients ask it."""
        self.machine.old_disk(node)
        self.machine.start(node)
        self.operator.wait_until_listening(node)
        self.session.strays.add(node)
        time.sleep(ZOMBIE_S)
        self.session.strays.clear()
        ended = self.machine.stop([node])
        self.session.count(f"removed nodes started again that {'stopped' if ended else 'ran on'}")

    def disturb(self, command, kinds=WITHOUT_RESTART + WITH_RESTART, early=True):
        """Two faults, of which only one may cost a disk."""
        first = self.draw(kinds)
        second = self.draw([kind for kind in kinds if {first, kind} - {"old", "empty"}])
        early = early and self.random.random() < 0.3
        with ThreadPoolExecutor(1) as pool:
            commanded = pool.submit(command)
            self.strike(first, None if early else self.wait_for_step())
            self.strike(second, self.wait_for_step())
            commanded.result()

    def draw(self, kinds):
        if not set(self.deck) & set(kinds):
            self.deck += self.random.sample(WITHOUT_RESTART + WITH_RESTART, 10)
        kind = next(kind for kind in self.deck if kind in kinds)
        self.deck.remove(kind)
        return kind

    def wait_for_step(self):
        deadline = time.monotonic() + STEP_LIMIT_S
        while time.monotonic() < deadline:
            status = self.session.any_status()
            if status and status["placement"]["steps"]:
                return status
            time.sleep(0.03)
        return None

    def choose_victim(self, status):
        """The leader, a learner or a voter of a shard in mid-step, or placement's leader."""
        role, share = self.random.randrange(4), self.random.random()
        names = []
        if status:
            moving = {step["shard"] for step in status["placement"]["steps"]}
            for shard in (shard for shard in status["shards"] if shard["id"] in moving):
                leaders = [shard["leader"]], [status["placement"]["leader"]]
                names += (*leaders, shard["learners"] or shard["voters"], shard["voters"])[role]
        names = [name for name in names if name in self.running()] or self.running()
        return names[int(share * len(names))]

    def running(self):
        names = [node for node in self.machine.nodes if node in self.machine.processes]
        return [node for node in names if self.machine.processes[node].poll() is None]

    def strike(self, kind, status):
        time.sleep(self.random.choice((0, 0, 0.3, 0.8)))
        victim, hold_s = self.choose_victim(status), self.random.choice(HOLDS_S)
        if kind == "old" and not self.machine.has_old_disk(victim):
            kind = "empty"
        steps = status["placement"]["steps"] if status else []
        self.session.count(
            f"faults {'in a step' if steps else 'between steps'}", kind, victim, steps
        )
        if kind in WITH_RESTART:
            self.crash(kind, self.running() if kind == "kill_all" else [victim], hold_s)
        elif kind == "pause":
            with self.operator.fault(kind, [victim]):
                self.machine.send([victim], signal.SIGSTOP)
                time.sleep(hold_s)
                self.machine.send([victim], signal.SIGCONT)
        else:
            self.partition(kind, victim, hold_s)

    def crash(self, kind, nodes, hold_s):
        with self.operator.fault(kind, nodes):
            self.operator.note_ended(self.machine.stop(nodes))
            time.sleep(hold_s)
            for node in nodes:
                if kind == "old":
                    self.machine.old_disk(node)
                elif kind == "empty":
                    self.machine.empty_disk(node)
                if kind in ("old", "empty"):  # An old disk lacks the replicas that came later.
                    self.operator.emptied.add(node)
                self.machine.start(node)

    def partition(self, kind, victim, hold_s):
        side, share = [victim], self.random.random()
        others = [node for node in self.running() if node != victim]
        if kind == "halves":
            side.append(others[int(share * len(others))])
        others = [node for node in self.machine.nodes if node not in side]
        if kind != "deaf":
            self.machine.network.drop(side, others)
        if kind != "mute":
            self.machine.network.drop(others, side)
        time.sleep(SIGNAL_TAKES_S)
        with self.operator.fault("halves" if kind == "halves" else "cut", side):
            time.sleep(hold_s)
        self.machine.network.heal()
