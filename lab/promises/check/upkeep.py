"""Growth, clocks and budgets."""
import itertools
import json
import signal
import threading
import time

import model
from drill import Drill, increment, path
from plans import REPLACE, SERVE, SICK, names
from rig import Node, clock, need, together, wait_for

RECEIPT = 30  # seconds, instead of ten minutes


class Upkeep(Drill):
    # Growth

    def without_placement(self):
        status = need("a status", self.rig.status)
        spared = lambda pair: [shard for shard in status["shards"] if len(set(shard["voters"]) - set(pair)) > 1]
        pair = max(itertools.combinations(sorted(status["placement"]["voters"]), 2), key=lambda pair: (sum(shard["leader"] in pair for shard in spared(pair)), len(spared(pair))))
        keys = [key for key in self.rig.keys["probe"] for shard in spared(pair) if shard["range"]["from"] <= model.key_hash(key) < shard["range"]["until"]]
        need("a shard that can do without two of the placement group", lambda: keys, 0)
        with self.fault("the placement group has no majority", dead := [self.rig.nodes[name] for name in pair], "P59"):
            for node in dead:
                node.stop()
            with self.expect("serve", "P59", nodes=names(self.running()), keys=keys, limit=SERVE):
                time.sleep(SERVE + 4)
            self.verdict(any(self.rig.ask(node.name, "/readyz")[0] == 200 for node in self.running()), "shards without a leader made every node fail /readyz", "P135")
            for node in dead:
                node.start()
            self.settle("P59")

    def stranger(self):
        ours, self.rig.config = self.rig.config, {"cluster_id": "another", "peers": []}
        (node := Node(self.rig, 5)).start()
        self.rig.config, address = ours, f"127.0.0.1:{node.port}"
        need("the stranger listens", lambda: self.rig.ask(node.name, "/healthz")[0])
        self.order("init", "--cluster-id=another", "--nodes", address, "--databases", "nowhere=127.0.0.1:7599")
        self.refused("adding a node of another cluster", "P60", "nodes", "add", address)
        node.stop()

    def plan_growth(self):
        """A node is added, the placement group loses its majority, a node is drained and removed, and unsafe requests are made."""
        rig, old = self.rig, self.random.choice(self.everyone())
        self.refused("adding an address where nothing answers", "P60", "nodes", "add", "127.0.0.1:7406")
        self.refused("draining one of three", "P60", "nodes", "drain", old.name)
        self.stranger()
        (new := Node(rig, 4)).start()
        with self.fault("a node is added", [], "P56"):
            self.order("nodes", "add", f"127.0.0.1:{new.port}")
            self.restart(rig.nodes[need("a placement leader", lambda: rig.status().get("placement", {}).get("leader"))], signal.SIGKILL)
            rig.nodes[new.name] = new
            rig.http.order(do="nodes", nodes=rig.ports())
            self.settle()
            self.stay_balanced()
        self.refused("removing a node that holds replicas", "P60", "nodes", "remove", old.name, "--yes")
        self.refused("declaring gone a node that answers", "P60", "nodes", "remove", old.name, "--gone", "--yes")
        self.without_placement()
        with self.fault("a node is drained and removed", [], "P56"):
            self.order("nodes", "drain", old.name)
            self.restart(old, signal.SIGKILL)
            self.verdict(rig.command("nodes", "drain", old.name, "--wait", "--timeout-minutes", 2).returncode == 0, "a node was not drained", "P57", detail=self.trouble())
            del rig.nodes[old.name]
            rig.http.order(do="nodes", nodes=rig.ports())
            self.order("nodes", "remove", old.name, "--yes")
            self.verdict(wait_for(lambda: old.child.poll() is not None, REPLACE), "a removed node did not stop", "P60")
            self.stay_balanced()

    # Clocks

    def waiters(self, key):
        """Each is sent only once status counts the one before it."""
        shard = next(each for each in need("a status", self.shards).values() if each["range"]["from"] <= model.key_hash(key) < each["range"]["until"])
        grant, tokens, threads = self.insist(path(key, "/lock"), "POST", '{"lease_ms":40000}'), {}, []

        def wait(place, node):
            tokens[place] = self.rig.ask(node, path(key, "/lock"), "POST", '{"lease_ms":10,"wait_ms":40000}', timeout=45)[1].get("token")
        for place in range(12):
            threads.append(threading.Thread(target=wait, args=[place, self.random.choice(sorted(self.rig.nodes))]))
            threads[-1].start()
            if not wait_for(lambda: any((each["entity"], each["waiters"]) == (key, place + 1) for each in self.rig.status().get("busiest", [])), 3):
                time.sleep(1)  # status lists only the longest queues
        self.rig.ask(shard["leader"], path(key, "/release"), "POST", json.dumps({"token": grant["token"]}))
        for thread in threads:
            thread.join()
        order = [tokens[place] for place in range(12)]
        if self.shards().get(shard["id"], {}).get("term") == shard["term"]:
            self.verdict(all(order) and order == sorted(set(order)), "waiters were not served in order of arrival", "P24", detail=order)

    def plan_clocks(self):
        """Waiters queue for locks. Then the nodes' wall clocks jump by up to a year, while leaders pause, are cut off and die."""
        for key in model.spread("queue", 3):
            self.waiters(key)
        done = []

        def jump(dice):
            while not done:
                dice.choice(self.everyone()).set_clock(dice.choice([0, 0, 3, 700, 3 * 86400, 365 * 86400]))
                time.sleep(dice.uniform(0.1, 1.5))

        def faults():
            try:
                self.shuffled(lambda: self.depose(True, True), lambda: self.depose(False, True), lambda: self.stop_leader(signal.SIGKILL), lambda: self.kill_all(power=True))
                with self.outage(self.rig.postgres, "kill"):
                    time.sleep(3)
                    self.depose(True, False)
            finally:
                done.append(True)
        with self.fault("wall clocks jump", self.everyone(), "P28"):
            together(lambda dice=type(self.random)(self.random.random()): jump(dice), faults)

    # Budgets

    def before_budgets(self):
        self.rig.config = {"settings": {"receipt_millis": 1000 * RECEIPT, "receipt_budget_bytes": 8 << 20, "backlog_budget_bytes": 64 << 20}}

    def commit(self, key, parts):
        """Returns the status, the answer and the body. Nothing else fails meanwhile, so no outcome is unknown."""
        body = json.dumps({"token": self.insist(path(key, "/lock"), "POST", '{"lease_ms":10000}')["token"], "parts": parts})
        return *self.rig.ask("node-1", path(key, "/commit"), "POST", body, timeout=15), body

    def one_shard(self, prefix, count):
        bounds = need("a status", self.shards)[0]["range"]
        return model.keys_in(prefix, bounds["from"], bounds["until"], count)

    def full_backlog(self):
        store, saved = self.add_store("far"), {}
        with self.fault("a backlog fills its budget", [store]):
            store.stop()
            for key in self.one_shard("heavy", 600):
                status, answer, _ = self.commit(key, {"far": {"pad": "x" * 200_000}, model.BULK: {"n": 1}})
                if status == 200:
                    saved[key] = answer["version"]
                elif answer.get("code") == "BACKLOG_FULL":
                    break
            full = answer.get("code") == "BACKLOG_FULL" and wait_for(lambda: self.state("far").get("budget_used", 0) > 0.9, 5)
            self.verdict(full and len(saved) * 200_000 > 32 << 20 and self.read(key) == (0, {}), "BACKLOG_FULL came early, never, or for a part of an update", "P41", detail=[len(saved), answer])
            self.serve(self.everyone(), "P41", "P12", at_least=3)
            self.stop_leader(signal.SIGKILL)
            store.start()
            self.emptied("far")
        self.verdict(saved.items() <= (got := {row["e"]: row["token"] for row in store.history("far")}).items() and key not in got, "a full backlog dropped an update", "P41", "P2")

    def full_receipts(self):
        body, answers = increment(model.BULK, pad="x" * 100_000), {}
        send = lambda key: self.rig.ask("node-1", path(key), "PATCH", body, timeout=15, headers={"Idempotency-Key": key})
        with self.fault("receipts fill their budget", []):
            for refused in self.one_shard("keyed", 300):
                if (answer := send(refused))[0] == 200:
                    answers[refused] = answer
                elif answer[1].get("code") == "BUSY":
                    break
            self.verdict(answer[1].get("code") == "BUSY" and len(answers) > 40 and self.read(refused) == (0, {}), "receipts passed their budget, or were refused early", "P76", detail=[len(answers), answer[0]])
            self.stop_leader(signal.SIGKILL)
            for key, first in answers.items():
                self.verdict(wait_for(lambda: send(key) == first, 10), "a receipt was dropped early", "P76", "P19", detail=key)
            self.rig.config["settings"]["receipt_budget_bytes"] *= 8
            for node in self.everyone():
                with open(node.command[-1]) as file:
                    config = json.load(file)
                with open(node.command[-1], "w") as file:
                    json.dump({**config, **self.rig.config}, file)
                with self.fault("planned stop", [node], "P14", "P61"):
                    self.restart(node, signal.SIGTERM)
                    self.settle()
            self.verdict(wait_for(lambda: send(refused)[0] == 200, 10) and self.read(refused)[1][model.BULK]["n"] == 1, "a refusal at the budget used up its key", "P76")

    def full_disks(self):
        first, second, third = self.random.sample(self.everyone(), 3)
        with self.fault("two disks are full, and then one", [first, second], "P14"):
            for node in first, second:
                node.disk.fill(150 << 20)
            time.sleep(6)
            first.disk.free()
            time.sleep(SICK["full"] - 5)
            self.serve([first, third], "P75", at_least=4, limit=SERVE)
            second.disk.free()
            self.settle("P75")

    def plan_budgets(self):
        """With small settings, receipts expire, and they, a backlog and two disks fill up."""
        began, (status, first, body) = clock(), self.commit("receipt", {model.BULK: {"n": 1}})
        later = self.save("receipt", increment(model.BULK))
        again = lambda: self.insist(path("receipt", "/commit"), "POST", body, good=(200, 409, 422, 504))
        with self.fault("receipts grow old", [], "P19"):
            self.stop_leader(signal.SIGKILL)
            while clock() < began + RECEIPT - 2:
                self.verdict(wait_for(lambda: again() == first, 1) or clock() > began + RECEIPT, "a receipt did not last its time", "P19", detail=clock() - began)
                time.sleep(1)
        self.shuffled(self.full_backlog, self.full_receipts, self.full_disks)
        answer = again()
        self.verdict((answer == first or answer.get("outcome") == "unknown") and self.read("receipt")[0] == later, "a commit that outlived its receipt was not left unknown", "P19", detail=answer)
