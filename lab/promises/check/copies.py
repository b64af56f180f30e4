"""Old disks and reverted machines, with the nodes' notes and without. The ledger's callers are held to every rule, so nothing may be lost."""
import contextlib
import glob
import json
import os
import shutil
import signal
import time
from typing import Iterator

from drill import Drill
from plans import SERVE, between, names
from rig import Node, Process, shell, wait_for

TOLD = 40  # seconds from the nodes' start until status must say why they wait
NOTICE = 4  # seconds in which a shard logs that a database takes no marks, or takes them again


class Copies(Drill):
    def restarts_beside_a_dead_node(self) -> None:
        dead, *others = self.random.sample(self.everyone(), 3)
        with self.fault("two processes restart while the third node is down", self.everyone(), "P14", "P94"):
            dead.stop()
            self.serve(others, "P35", at_least=1)
            for node, number in zip(others, [signal.SIGKILL, self.random.choice([signal.SIGKILL, signal.SIGTERM])]):
                node.stop(number)
            for node in others:
                node.start()
            self.listening(*others)
            self.serve(others, "P94", "P35", at_least=2)
            dead.start()
            self.settle()

    def two_old_disks(self, notes: bool) -> None:
        """C misses writes that A and B save. Both then return on copies that lack them, until their own disks are put back."""
        a, b, c = self.random.sample(self.everyone(), 3)
        promise, saying = ("P94", "run on earlier copies") if notes else ("P96", "disks are older than")
        with self.fault("two old disks" + ", with notes" * notes, [a, b], "P14", "P15", promise):
            for node in a, b:
                self.copy_disk(node)
            self.rig.block(*between([c], [a, b]))
            time.sleep(1)
            self.serve([a, b], "P35", at_least=3)
            for node in a, b:
                node.stop()
            for node in a, b:
                os.rename(node.data, f"{node.data}.own")
                self.replace_disk(node, old=True, notes=notes)
            self.rig.block()
            with self.expect("silent", "P15", promise, nodes=list(self.rig.nodes), clients=names(self.rig.java)):
                a.start(), b.start()
                self.listening(a, b)
                self.interrogate([a, c], [b])
                self.verdict(wait_for(lambda: saying in self.alarms(), TOLD), "no alarm said that two disks are old", promise, detail=self.trouble())
            a.stop()
            shutil.rmtree(a.data), shutil.rmtree(f"{b.data}.own")
            os.rename(f"{a.data}.own", a.data)
            a.start()
            self.settle(promise)

    @contextlib.contextmanager
    def future_of(self, node: Node) -> Iterator[None]:
        """The frozen process is the snapshot. Another, on a copy of its folder and behind its address, is the machine as it ran on."""
        ports, folder = f"{{{node.port}, {node.port + 1}}}", f"{node.data}.future"
        node.send(signal.SIGSTOP)
        time.sleep(0.05)
        shell("cp", "-a", node.data, folder)
        with open(node.command[-1]) as own, open(f"{folder}.json", "w") as config:
            json.dump({**json.load(own), "data": folder, "listen": "127.0.0.3"}, config)
        shell("nft", "-f", "-", input=f"""table ip future {{
            chain divert {{ type nat hook output priority -100; ip daddr 127.0.0.1 tcp dport {ports} dnat to 127.0.0.3; }}
            chain snapshot {{ type filter hook input priority 1; ip daddr 127.0.0.1 tcp dport {ports} reject with tcp reset; }}
            }}\n""")
        (future := Process(self.rig, f"{node.name}-future", [*node.command[:-1], config.name], **node.options)).start()
        try:
            yield
        finally:
            future.stop()
            shell("nft", "delete", "table", "ip", "future")
            shutil.rmtree(folder)

    def reverted_machine(self) -> None:
        """C misses writes that A and B save. B is then set back with its memory, and meets only C."""
        a, b, c = self.random.sample(self.everyone(), 3)
        with self.fault("a machine is reverted with its memory", [b], "P14", "P15", "P95"):
            with self.future_of(b):
                self.settle()
                time.sleep(2)
                self.rig.block(*between([c], [a, b]))
                time.sleep(1)
                self.serve([a, b], "P35", at_least=2)
                self.rig.block(*between([c], [a, b]), *between([a], [b]))
            self.rig.block(*between([a], [b, c]))
            with self.expect("silent", "P15", "P95", nodes=names([b, c]), clients=[]):
                b.send(signal.SIGCONT)
                self.interrogate([b, c], [a])
            self.rig.block()
            self.settle("P95")

    def power_loss_with_every_database(self) -> None:
        """This is the one wait for a database that the promises allow. It must end with the first, whichever that is, and need no operator."""
        first, *rest = owners = self.random.sample([*self.rig.stores.values(), self.rig.postgres, self.rig.mariadb], 5)
        self.catch_up()
        time.sleep(NOTICE)  # so that the shards know every database to be back from an earlier outage
        with self.fault("power loss of all nodes, while every database is down", self.everyone(), "P14", "P96"):
            for process in *self.everyone(), *owners:
                process.stop()
            for node in self.everyone():
                node.lose_power()
                node.start()
            self.verdict(wait_for(lambda: "wait for a database" in self.alarms(), TOLD), "no alarm said that the shards wait for a database", "P96", detail=self.trouble())
            first.start()
            self.serve(self.everyone(), "P96", "P12", at_least=3, limit=SERVE + 5)
            for owner in rest:
                owner.start()
            self.settle()

    def two_old_disks_that_nothing_marked(self) -> None:
        """As `two_old_disks`, but every database is down from before the copies until the reboot. No mark shows them to be old, so only an operator may end the wait."""
        a, b, c = self.random.sample(self.everyone(), 3)
        with self.fault("two old disks from a time without marks", self.everyone(), "P14", "P15", "P96"):
            with contextlib.ExitStack() as outages:
                for owner in *self.rig.stores.values(), self.rig.postgres, self.rig.mariadb:
                    outages.enter_context(self.outage(owner, "kill"))
                time.sleep(NOTICE)
                for node in a, b:
                    self.copy_disk(node)
                self.rig.block(*between([c], [a, b]))
                self.serve([a, b], "P35", "P12", at_least=3)
                for node in a, b:
                    node.stop()
            for node in a, b:
                os.rename(node.data, f"{node.data}.own")
                self.replace_disk(node, old=True)
            self.rig.block()
            with self.expect("silent", "P15", "P96", nodes=list(self.rig.nodes), clients=names(self.rig.java)):
                a.start(), b.start()
                self.listening(a, b)
                self.interrogate([a, c], [b])
                self.verdict(wait_for(lambda: "confirm their disks" in self.alarms(), TOLD), "no alarm asked to confirm the disks", "P96", detail=self.trouble())
            for node in a, b:
                node.stop(), node.forget()
                shutil.rmtree(node.data), os.rename(f"{node.data}.own", node.data)
            a.start(), b.start()
            self.listening(a, b)
            self.verdict(wait_for(lambda: "confirm their disks" in self.alarms(), TOLD), "no alarm asked to confirm the true disks", "P96", detail=self.trouble())
            self.order("nodes", "confirm-disks", "--yes")
            self.settle("P96")

    def outage_of_every_database(self) -> None:
        """Nothing but the reboot of a majority may wait for one."""
        with contextlib.ExitStack() as outages:
            for owner in *self.rig.stores.values(), self.rig.postgres, self.rig.mariadb:
                outages.enter_context(self.outage(owner, "kill"))
            victim, others = self.leader()
            with self.fault("power loss of one node, while every database is down", [victim], "P14", "P96"):
                victim.stop()
                victim.lose_power()
                self.serve(others, "P12", "P35", at_least=1)
                victim.start()
                self.settle("P12")
            self.kill_all(power=False)

    def plan_notes(self) -> None:
        """Machines keep running, while their nodes restart beside a dead one, and return on one old or empty disk, or on two old ones."""
        self.verdict(all(glob.glob(f"{node.notes}/*/*") for node in self.everyone()), "a node keeps no notes", "P94")
        self.shuffled(self.restarts_beside_a_dead_node, lambda: self.forgetful_majority(old=True, notes=True), lambda: self.forgetful_majority(old=False, notes=True),
                      lambda: self.two_old_disks(notes=True))

    def plan_reboots(self) -> None:
        """A machine is reverted with its memory, two reboot on old disks, with marks and without, and one or all lose power while every database is down."""
        self.shuffled(self.reverted_machine, lambda: self.two_old_disks(notes=False), self.power_loss_with_every_database, self.outage_of_every_database,
                      self.two_old_disks_that_nothing_marked)
