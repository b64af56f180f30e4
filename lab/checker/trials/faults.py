"""The faults of a trial's nodes: all that `databases` has, and those that need a real disk."""

import signal
from contextlib import ExitStack, contextmanager
from time import sleep

from ..databases.faults import TAKES_HOLD_S, Faults
from ..databases.session import eventually
from ..growth.rules import is_in

RETURN_LIMIT_S = 60


class TrialFaults(Faults):
    def __init__(self, session, machine):
        super().__init__(session, machine)
        self.shards = session.status()["shards"]

    def leader(self):
        """The leader of one of the three entities that everybody wants."""
        hot = f"hot/{self.random.randrange(3)}"
        shards = self.session.status()["shards"]
        return next(shard["leader"] for shard in shards if is_in(hot, [shard["range"]]))

    def others(self, *nodes):
        return [node for node in self.nodes if node not in nodes]

    def wait_until_well(self):
        up = eventually(self.session.all_nodes_are_up, True, RETURN_LIMIT_S)
        self.session.expect(up, True, "a node did not come back")

    @contextmanager
    def served(self, description, nodes):
        shards = [shard["id"] for shard in self.shards]
        began = self.clock.now()
        yield
        window = {"while": description, "from": began, "to": self.clock.now()}
        self.session.note("promised", nodes=nodes, shards=shards, **window)

    def stop(self, nodes):
        self.session.expect(self.machine.stop(nodes), {}, "a process stopped by itself")

    def start(self, nodes):
        for node in nodes:
            self.machine.start(node)

    def cut_power(self, nodes):
        self.machine.send(nodes, signal.SIGSTOP)
        for node in nodes:
            self.machine.disks[node].shut_down()
        self.stop(nodes)
        for node in nodes:
            self.machine.disks[node].mount_again()

    def separate(self, some, others):
        self.machine.network.drop(some, others)
        self.machine.network.drop(others, some)

    @contextmanager
    def cut_off(self, node, callers):
        """One Java process stays on the leader's side, and can ask nobody else."""
        companion = self.random.choice(list(callers.processes))
        self.separate([node], self.others(node))
        callers.cut_from(companion, [self.machine.network.ports[n] for n in self.others(node)])
        sleep(TAKES_HOLD_S)
        with self.noted("cut", [node, companion]):
            yield
        self.machine.network.heal()

    def strike(self, how, callers):
        leader, seconds = self.leader(), self.random.choice((0.3, 1.5, 3, 4))
        match how:
            case "kill" | "pause":
                with self.node(how):
                    sleep(seconds)
            case "cut":
                with self.cut_off(leader, callers):
                    sleep(seconds)
            case "mute" | "deaf":
                sides = [leader], self.others(leader)
                with self.noted(how, [leader]):
                    self.machine.network.drop(*sides[:: 1 if how == "mute" else -1])
                    sleep(seconds)
                    self.machine.network.heal()
            case "cut and power":
                # What it accepted while cut off is in no other log, and must never show.
                with self.cut_off(leader, callers):
                    sleep(seconds / 4)
                    self.cut_power([leader])
                self.start([leader])
            case "forgetful majority":
                self.make_forgetful_majority(leader)
            case _:
                self.lose_power(how, self.nodes if how == "power of all" else [leader])

    def lose_power(self, how, nodes):
        if how == "old disk":
            self.keep_disk(nodes[0])
            sleep(2)
        with self.noted(how, nodes):
            self.cut_power(nodes)
            if how in ("old disk", "empty disk"):
                (self.machine.old_disk if how == "old disk" else self.machine.empty_disk)(nodes[0])
            self.start(nodes)
            self.wait_until_well()

    def keep_disk(self, node):
        with self.noted("pause", [node]):
            self.machine.keep_disk(node)
        self.wait_until_well()

    def make_forgetful_majority(self, keeper):
        """One node misses some writes, and one forgets them. Those two must not go on alone."""
        behind, forgetful = self.others(keeper)
        self.keep_disk(forgetful)
        with self.noted("old disk", self.nodes):
            self.separate([behind], [keeper, forgetful])
            sleep(4)
            self.stop([forgetful])
            self.machine.old_disk(forgetful)
            self.machine.network.heal()
            self.separate([keeper], [behind, forgetful])
            self.start([forgetful])
            sleep(TAKES_HOLD_S)
            with self.noted("cut", self.nodes):
                sleep(7)
            self.machine.network.heal()
            self.wait_until_well()

    @contextmanager
    def disks(self, how, nodes):
        machine = self.machine
        ways = {
            "is full": lambda node: machine.disks[node].full(),
            "hangs at every write": lambda node: machine.disks[node].frozen(),
            "hangs at every sync": lambda node: machine.devices[node].frozen(),
        }
        with self.noted(f"disk {how}", nodes), ExitStack() as stack:
            for node in nodes:
                stack.enter_context(ways[how](node))
            yield
