"""The upgrade from an earlier release, which stops all nodes."""
import itertools
import json
import os
import signal
import time
from typing import Callable

import model
from drill import Drill, increment, path
from plans import REPLACE, SERVE, names
from rig import Node, Process, need, together, wait_for

EARLIER = {"upgrade": "c5c8a0c9", "long_upgrade": "37e73a2e", "longest_upgrade": "cffc0f2"}  # the last release, and those before it
EVENT = {"events": [{"database": model.BULK, "type": "order", "value": 1}]}


class Conversion(Drill):
    def before_upgrade(self, plan: str = "upgrade") -> None:
        setup = self.rig.setup
        setup.update({"new node": setup["node"], "new cli": setup["cli"], "earlier node": setup[f"{plan} node"], "node": setup[f"{plan} node"], "cli": setup[f"{plan} cli"]})

    def before_long_upgrade(self) -> None:
        self.before_upgrade("long_upgrade")
        self.rig.undeclared = model.REAL  # That release has no such option

    def before_longest_upgrade(self) -> None:
        self.before_upgrade("longest_upgrade")
        self.rig.undeclared = model.REAL

    def start_as(self, node: Node, version: str) -> None:
        node.command = self.rig.setup[f"{version} node"] + node.command[-3:]
        node.start()

    def restart_in_turn(self, node: Node, meanwhile: Callable[[Node], None] = lambda _: None) -> None:
        others = [each for each in self.everyone() if each is not node]
        with self.fault("rolling restart", [node], "P61", "P81"), self.expect("serve", "P61", "P81", nodes=names(others), limit=SERVE):
            node.stop(signal.SIGTERM)
            meanwhile(node)
            node.start()
            self.settle("P61", "P81")
            time.sleep(2)

    def plan_upgrade(self) -> None:
        """All nodes of the last release stop under load, with backlogs and a split. The power fails while they convert, and one is forgotten at first. Then each restarts."""
        self.convert()
        together(*(lambda name=name: self.verify(name) for name in ("pg_parts", "pg_columns", "my_parts", "my_columns")))

    def plan_long_upgrade(self) -> None:
        """The same from the release before that, which must refuse events and waits."""
        self.too_early()
        self.plan_upgrade()

    def plan_longest_upgrade(self) -> None:
        """Not in the default run. The same from the first release."""
        self.too_early()
        self.convert()

    def declare_anew(self) -> None:
        """Until then the audit's triggers tie every update, whatever was declared before the upgrade."""
        def declare(name: str) -> None:
            said = self.order("database", "check", name).stdout
            self.verdict("independent_entities" in said, "the check did not ask for a declaration after the upgrade", "P160", detail=[name, said])
            self.order("database", "set", *self.describe(name, independent_entities=True))
        together(*(lambda name=name: declare(name) for name in model.REAL))

    def convert_in_vain(self, node: Node) -> None:
        """The power fails while the new log is a draft, and again once only it counts. Slow syncs keep the conversion from ending first."""
        open(f"{node.sick}.slow", "w").close()
        for stage in "draft", "converted":
            self.start_as(node, "new")
            need(f"the conversion makes log.{stage}", lambda: os.path.exists(f"{node.data}/shards/log.{stage}"))
            time.sleep(self.random.uniform(0, 0.6))
            node.stop()
            node.lose_power()
        os.remove(f"{node.sick}.slow")

    def go_back(self, node: Node) -> None:
        (earlier := Process(self.rig, f"{node.name}-earlier", self.rig.setup["earlier node"] + node.command[-3:], **node.options)).start()
        self.verdict(wait_for(earlier.child.poll, 60), "an earlier version did not refuse a converted folder", "P117")
        earlier.stop()

    def too_early(self) -> None:
        """A node that took one of these for an older kind of request would drop an event, or not wait."""
        part, wait = json.loads(increment(model.BULK)), {"wait_for": [model.BULK]}
        for node, (method, verb, body) in itertools.product(self.rig.nodes, [("PATCH", "", {**part, **EVENT}), ("PATCH", "", EVENT), ("PATCH", "", {**part, **wait}), ("POST", "/lock", wait)]):
            answer = need("an answer", lambda: (it := self.rig.ask(node, path("early", verb), method, json.dumps(body)))[0] in (200, 400) and it, 30)
            self.verdict(answer[1].get("code") == "INVALID", "events or a wait were not refused before the upgrade", "P113", detail=[node, body, answer])
        self.verdict(self.read("early") == (0, {}), "a request that came too early was saved in part", "P113")

    def convert(self) -> None:
        rig, (first, second, last) = self.rig, self.random.sample(self.everyone(), 3)
        self.split()
        with self.fault("all nodes stop, and are upgraded", self.everyone(), "P81", "P117"):
            with self.outage(self.random.choice([rig.postgres, rig.mariadb]), "kill"):
                time.sleep(5)
                first.stop()
                time.sleep(3)  # so that the logs differ
                together(lambda: second.stop(signal.SIGTERM), last.stop)
                last.lose_power()
                rig.setup["cli"] = rig.setup["new cli"]
                self.convert_in_vain(second)
                self.start_as(first, "new"), self.start_as(second, "new"), last.start()
                self.listening(first, second, last)
                self.interrogate([first, last], [second])
                last.stop(signal.SIGTERM)
                self.start_as(last, "new")
                self.settle("P81", "P117")
            self.declare_anew()
            self.catch_up()
        reached = lambda: (status := rig.status()) and all(node["format"] == status["format"] for node in status["nodes"])
        self.verdict(wait_for(reached, REPLACE), "the cluster did not reach the new format", "P81", detail=self.trouble())
        self.restart_in_turn(first, self.go_back), self.restart_in_turn(second), self.restart_in_turn(last)
        self.shuffled(self.split, lambda: self.bad_disk("empty"), lambda: self.kill_all(power=True))
        answer = self.insist(path("early"), "PATCH", json.dumps({**EVENT, "wait_for": [model.BULK], "wait_ms": 3000}))
        self.verdict("deliveries" in answer and self.read("early") == (answer["version"], {}), "events and waiting did not work after an upgrade", "P113", detail=answer)
