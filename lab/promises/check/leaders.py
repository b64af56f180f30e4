"""Leaders that are alive but useless. The ledger's callers are held to every rule."""
import contextlib
import os
import signal
import threading
import time
from typing import Callable, ContextManager, Iterator

import model
from drill import Drill
from plans import DELIVER, RECOVER, SERVE, names
from rig import Node, clock, need, together, wait_for

MOVE = 5  # seconds from a fault's start until the other nodes must serve every shard
SEEN = MOVE + 2  # and until status, which has to be asked, must show it
NOTICE = 5  # seconds more where a database has to count as down first
CALM = 12  # seconds for which no leader may then change


@contextlib.contextmanager
def slow_syncs(*nodes: Node) -> Iterator[None]:
    for node in nodes:
        open(f"{node.sick}.slow", "w").close()
    yield
    for node in nodes:
        os.remove(f"{node.sick}.slow")


@contextlib.contextmanager
def starved(node: Node) -> Iterator[None]:
    """Its host gives it a fifth of the time, in slices that are too close together for it to count as dead."""
    def steal() -> None:
        while not done.wait(0.025):
            node.send(signal.SIGSTOP), time.sleep(0.1), node.send(signal.SIGCONT)
    done = threading.Event()
    (thief := threading.Thread(target=steal)).start()
    try:
        yield
    finally:
        done.set()
        thief.join()


class Leaders(Drill):
    def view(self, witness: Node) -> dict:
        return self.rig.ask(witness.name, "/v1/status")[1]

    def reigns(self, witness: Node) -> set[tuple]:
        return {(shard["id"], shard["leader"], shard.get("term")) for shard in need("a status", lambda: self.view(witness).get("shards"))}

    def relieved(self, victim: Node, witness: Node) -> bool:
        return not {victim.name, None} & {leader for _, leader, _ in self.reigns(witness)}

    def blamed(self, witness: Node, saying: str) -> bool:
        return any(saying in line for field in ("alarms", "warnings") for line in self.view(witness).get(field, []))

    def stay_calm(self, witness: Node, returning: set[str] | None = None) -> None:
        """A node that was unwell before takes its shards back a few at a time. `returning` names those that may still be at it."""
        before = self.reigns(witness)
        leaders = {shard: leader for shard, leader, _ in before}
        due = {(each["id"], home) for each in need("a status", lambda: self.view(witness).get("shards")) if (home := each["replicas"][0]) in (returning or ()) and leaders.get(each["id"]) != home}
        time.sleep(CALM)
        new = {reign for reign in self.reigns(witness) - before if reign[:2] not in due}
        self.verdict(not new, "leaders changed although nothing else did", "P119", detail=[sorted(new, key=str), self.trouble()])

    def all_lead(self, *promises: str) -> None:
        spread = lambda: {shard["leader"] for shard in self.shards().values()} == set(self.rig.nodes)
        self.verdict(wait_for(spread, RECOVER), "a node that is well again leads nothing", *promises, detail=self.trouble())

    def useless(self, victim: Node, name: str, handicap: Callable[[Node], ContextManager]) -> None:
        others = [node for node in self.everyone() if node is not victim]

        def watch() -> None:
            moved = wait_for(lambda: self.relieved(victim, others[0]), SEEN)
            self.rig.say(f"it leads {'nothing' if moved else 'still'} after {clock() - start:.1f} s")
            self.verdict(moved, f"a useless node kept its shards: {name}", "P118", detail=self.trouble())
            self.verdict(wait_for(lambda: self.blamed(others[0], victim.name), SEEN), f"status did not name a useless node: {name}", "P118", detail=self.view(others[0]).get("warnings"))
            self.stay_calm(others[0], {node.name for node in others})
        with self.fault(name, [victim], "P14", "P118"):
            self.aim(victim, others, self.race_keys(victim), SEEN)
            with handicap(victim), self.expect("serve", "P118", "P35", nodes=names(others), limit=MOVE + 1) as start:  # a range is probed once a second
                watch()
            self.settle()
        self.all_lead("P119")

    def large_packets(self, node: Node) -> ContextManager:
        """Beats and votes arrive, and most entries do not."""
        ports = ", ".join(str(each.port + 1) for each in self.everyone())
        self.rig.http.order(do="bulk", keys=model.spread("bulk", model.SHARDS), nodes=list(self.rig.nodes), seconds=SEEN)
        return self.rig.rules(f"ct mark {node.gid} tcp dport {{{ports}}} meta length > 1400 drop")

    def most_are_slow(self) -> None:
        witness, *victims = self.random.sample(self.everyone(), 3)
        with self.fault("slow syncs on two nodes", victims, "P14"), slow_syncs(*victims):
            until = clock() + CALM
            while time.sleep(0.5) or clock() < until:
                slow = [node["name"] for node in self.view(witness).get("nodes", []) if node["fitness"] == "slow"]
                self.verdict(len(slow) < 2, "most nodes counted as slow", "P157", detail=slow)
        self.all_lead("P119")

    def all_are_slow(self) -> None:
        with self.fault("slow syncs on all nodes", self.everyone(), "P14"), slow_syncs(*self.everyone()):
            together(lambda: self.stay_calm(self.everyone()[0]), lambda: self.serve(self.everyone(), "P35", "P120", at_least=CALM))
            victim, others = self.leader()
            victim.stop()
            self.serve(others, "P35", "P120", at_least=2)
        with self.fault("kill", [victim], "P14"):
            victim.start()
            self.settle()

    def plan_slow(self) -> None:
        """One leader's syncs are slow, another is starved of processor time, and a third loses its large packets. Then the syncs of two are slow, then of all, and a leader dies."""
        handicaps = {"slow syncs": slow_syncs, "a starved processor": starved, "large packets are lost": self.large_packets}
        self.all_lead("P119")
        for victim, name in zip(self.everyone(), self.random.sample(sorted(handicaps), 3)):
            self.useless(victim, name, handicaps[name])
        need("the leaders are back where they belong", lambda: (shards := self.shards()) and all(each["leader"] == each["replicas"][0] for each in shards.values()))
        self.most_are_slow()
        self.all_are_slow()

    def cut_from_clients(self, victim: Node) -> None:
        rig, rounds = self.rig, 14
        with self.fault("Java clients cannot reach a node", [victim], "P14", "P121"):
            rig.block(*((java, victim) for java in rig.java[:2]))
            with self.expect("detour", "P121", clients=names(rig.java[:2]), keys=rig.keys["race"], limit=MOVE + 1):  # a key is written once a second
                for _ in range(rounds):
                    for java in rig.java[:2]:
                        java.order(do="flood", keys=rig.keys["race"], databases=[model.LEDGER], count=len(rig.keys["race"]))
                    time.sleep(1)
            self.verdict(self.blamed(victim, f"cannot reach {victim.name}"), "status did not name a node that clients cannot reach", "P121", detail=self.trouble())
            self.freeze(rig.java[0], 2.5)
            relay = self.random.choice([node for node in self.everyone() if node is not victim])
            self.restart(relay, signal.SIGKILL)
            rig.block()
            self.settle()
        self.all_lead("P119")

    def cut_from_database(self, victim: Node) -> None:
        server = self.random.choice([self.rig.postgres, self.rig.mariadb])
        with self.fault("one node cannot reach a database", [victim, server], "P14", "P122"):
            with self.rig.rules(f"ct mark {victim.gid} tcp dport {server.port} drop"), self.deliver(model.REAL, "P122", limit=MOVE + DELIVER) as start:
                moved = wait_for(lambda: self.relieved(victim, victim), NOTICE + SEEN)
                self.rig.say(f"it leads {'nothing' if moved else 'still'} after {clock() - start:.1f} s")
                self.verdict(moved, "a node that cannot reach a database kept its shards", "P122", detail=self.trouble())
                self.verdict(wait_for(lambda: self.blamed(victim, f"{victim.name} cannot reach"), SEEN), "status did not name a node that cannot reach a database", "P122", detail=self.trouble())
                together(lambda: self.stay_calm(victim), lambda: self.serve(self.everyone(), "P12", at_least=MOVE + DELIVER + 2))
            self.all_lead("P119")

    def demotion(self, victim: Node) -> None:
        first, second = [node for node in self.everyone() if node is not victim]
        self.refused("demoting a node that is no member", "P123", "nodes", "demote", "nobody")
        with self.fault("a node is demoted", [victim], "P123"):
            with self.expect("serve", "P123", nodes=list(self.rig.nodes), limit=MOVE):
                self.order("nodes", "demote", victim.name)
                self.verdict(wait_for(lambda: self.relieved(victim, first), SEEN), "a demoted node kept its shards", "P123", detail=self.trouble())
            self.kill_all(power=True)
            time.sleep(CALM)
            self.verdict(wait_for(lambda: self.relieved(victim, first), 1), "a demotion did not outlast a power loss", "P123", detail=self.trouble())
            self.order("nodes", "demote", first.name)
            second.stop()
            self.serve([victim, first], "P123", "P35", at_least=2, limit=SERVE)
            second.start()
            together(*(lambda node=node: self.order("nodes", "promote", node.name) for node in (victim, first)))
            self.settle()
        self.all_lead("P123")

    def plan_unreachable(self) -> None:
        """Java clients cannot reach one node, and another cannot reach a database. Nodes are demoted, amid a power loss and a kill."""
        self.all_lead("P119")
        for victim, fault in zip(self.random.sample(self.everyone(), 3), [self.cut_from_database, self.cut_from_clients, self.demotion]):
            fault(victim)
