"""What an operator does after a real loss: of a database's last writes, of the nodes' last writes, and of all the nodes' disks."""
import copy
import shutil
import signal
import subprocess
import time

from drill import ALARM, Drill
from overrides import Overrides
from plans import names
from rig import MariaDb, Node, Postgres, Server, clock, need, shell, together, wait_for
from ward import Ward, key


class Branch(Drill):
    """A second cluster, which may lose everything, since only the ward calls it."""

    def __init__(self, plan: Drill, numbers: tuple[int, ...] = (5, 6, 7)) -> None:
        super().__init__(copy.copy(plan.rig))
        self.rig.config = {"cluster_id": "branch"}
        self.rig.nodes = {node.name: node for node in (Node(self.rig, number, numbers) for number in numbers)}

    def found(self, *described: tuple[str, str, str, str]) -> None:
        for node in self.everyone():
            node.start()
        self.rig.command("init", "--cluster-id=branch", "--nodes", self.rig.endpoints(), "--databases", ",".join(f"{name}={url}" for name, url, _, _ in described),
                         *(f"--options={name}={file}" for name, _, _, file in described), check=True)
        need("the branch serves", self.rig.status)

    def destroy(self) -> None:
        self.verdict(all(node.child.poll() is None for node in self.everyone()), "a node stopped by itself", "P38")
        together(*(node.stop for node in self.everyone()))
        for node in self.everyone():
            self.replace_disk(node, old=False)

    def kill_leader(self) -> None:
        with self.fault("kill", [victim := self.leader()[0]], "P14"):
            self.restart(victim, signal.SIGKILL)
            need("the branch serves", lambda: self.rig.ready(self.rig.nodes))


class Repairs(Overrides):
    servers: dict[str, Server] = {}  # the plan's own, which may lose writes

    def server(self, database: str) -> Server:
        return self.servers.get(database[:2]) or super().server(database)

    def cut_short(self, commands: list[subprocess.Popen]) -> None:
        """One is killed in the middle of its work, and the others meet an election first."""
        commands[0].kill()
        self.stop_leader(signal.SIGKILL)
        for command in commands:
            command.kill()

    # A database loses its last writes

    def back_up(self, server: Server) -> None:
        """As a snapshot of its disk does it, in the middle of whatever it is writing."""
        server.send(signal.SIGSTOP)
        time.sleep(0.1)
        shell("cp", "-a", f"{server.disk.path}/data", f"{server.disk.path}/backup")
        server.send(signal.SIGCONT)

    def plan_repairs(self) -> None:
        """Two servers die under load, and return from a snapshot while updates are queued. Resyncs are killed, and meet an election, a split and a power loss."""
        rig, databases = self.rig, ["pg_ward_parts", "pg_ward_procedures", "my_ward_columns", "my_ward_procedures"]
        servers = together(lambda: Postgres(rig, "second-postgres", 7610, []), lambda: MariaDb(rig, "second-mariadb", 7611, []))
        self.servers, ward = dict(zip(["pg", "my"], servers)), Ward(self, databases, 600, "P51", "P70")
        together(*(lambda name=name: self.add(name) for name in databases))
        ward.active = range(480)
        ward.start()
        time.sleep(6)
        for server in servers:
            self.back_up(server)
        ward.active = range(120, 600)  # so that some entities lose nothing, and some all that they have
        time.sleep(6)
        with self.fault("two servers return from a snapshot", servers):
            self.declare("parking", *databases)
            for server in servers:
                server.stop()
                shutil.rmtree(f"{server.disk.path}/data")
                shutil.move(f"{server.disk.path}/backup", f"{server.disk.path}/data")
            for name in databases:
                rig.note("restored", database=name, since=0, t=clock())
            ward.active = range(400)  # and so that some have nothing queued
            self.stop_leader(signal.SIGKILL)
            together(*(server.start for server in servers))
            for name in databases:
                self.verdict(wait_for(lambda: self.state(name).get("restore_alarms"), ALARM), "a restored database raised no alarm", "P49", detail=name)
            commands = [self.begin("database", "resync", "--without-rewind", "--data-went-back", name, "--rate", 500) for name in self.random.sample(databases, 4)]
            wait_for(lambda: self.losses(databases[0]), 10)
            self.cut_short(commands)
            commands = [self.begin("database", "resync", "--without-rewind", "--data-went-back", name, "--rate", 1500) for name in databases]
            self.split()
            for command in commands:
                self.verdict(command.wait(150) == 5, "a resync did not end in agreement, or hid the loss", "P51", "P87", detail=command.stdout.read()[-500:])
        self.withdraw("restored", *databases)
        self.withdraw("parking", *databases)
        self.kill_all(power=True)
        together(*(lambda name=name: self.accept_losses(name) for name in databases))

    # The nodes lose their last writes

    def plan_reconcile(self) -> None:
        """All three nodes return on a copy, and wait. The override takes 1,500 entities back from their rows."""
        rig, databases, hurt = self.rig, ["pg_ward_columns", "my_ward_parts", "pg_ward_procedures"], range(240, 1740)
        ward = Ward(self, databases, hurt.stop, "P88")
        self.add(*databases[:2])
        rig.postgres.create(databases[2])
        self.order("database", "add", *self.describe(databases[2], statements={**Server.CALLS, **Server.READS}))
        ward.active = range(hurt.start)
        ward.start()
        ward.visit(hurt[:1200], ward.write)
        floor = self.tokens("bulk", self.everyone())
        with self.fault("all nodes return on a copy", self.everyone(), "P15", "P96"):
            with ward.held(), self.hushed():
                self.emptied(*databases)
                for node in self.everyone():
                    self.copy_disk(node)
                ward.visit(hurt, ward.write)
                ward.visit(hurt[::7], ward.delete)
                self.emptied(*databases)
                for node in self.everyone():
                    node.stop()
                    self.replace_disk(node, old=True)
            with self.expect("silent", "P15", "P96", nodes=list(rig.nodes), clients=names(rig.java)):
                for node in self.everyone():
                    node.start()
                told = wait_for(lambda: "disks are older than" in self.alarms(), 40)
                self.verdict(told, "no alarm said that the disks are old", "P96", detail=self.trouble())
                ward.visit(hurt[:12], ward.look)
            self.override(self.everyone(), floor)
            self.settle("P40")
        ward.visit(hurt, lambda e: need("a read", lambda: ward.look(e)))  # before any further command, and also of those that the copy lacks
        self.verdict(len(parts := self.read(key(hurt[-1]))[1]) == len(databases), "an entity that is newer than the copy reads as absent", "P88", "P8", detail=parts)
        for done in together(*(lambda name=name: rig.command("database", "reconcile", name, "--all", "--keep", "row", "--reason", "ahead", "--yes") for name in databases)):
            self.verdict(done.returncode == 0, "one command did not settle all entities that were ahead", "P88", detail=done.stderr[-500:])
        ward.active = range(ward.size)
        together(*(lambda name=name: self.verify(name) for name in databases))
        time.sleep(4)

    # The nodes lose everything

    def plan_takeover(self) -> None:
        """A second cluster loses every disk, and is founded anew while a server is down. It takes over and imports its databases, while its leaders are killed."""
        rig, branch, databases = self.rig, Branch(self), ["pg_ward_procedures", "my_ward_procedures", "pg_ward_columns", "my_ward_parts"]
        blind, reading = "my_ward_procedures", {**Server.CALLS, **Server.READS}
        for name in databases:
            self.server(name).create(name)
        described = [self.describe(databases[0], statements=reading), *map(self.describe, databases[1:])]
        branch.found(*described)
        branch.order("database", "create-tables", "my_ward_parts", "--yes")
        rig.mariadb.audit_parts("my_ward_parts")
        rig.ward = ward = Ward(branch, databases, 900, "P89")
        ward.active = range(600)
        ward.start()
        ward.visit(range(600, 800), ward.write)
        time.sleep(6)
        with self.fault("a cluster loses every disk", branch.everyone(), "P89"):
            with ward.held():
                branch.emptied(*databases)
                for node in branch.everyone():
                    node.stop()
                    branch.replace_disk(node, old=False)
                self.declare("importing", *databases)
                with self.outage(self.random.choice([rig.postgres, rig.mariadb]), "kill"):
                    branch.found(*described)
                ward.active = range(ward.size)
            time.sleep(5)
            for name in databases:
                branch.order("database", "take-over", name, "--yes")
            commands = [branch.begin("import", name, "--rate", 100) for name in databases]
            time.sleep(3)
            branch.kill_leader()
            for command in commands:
                command.kill()
            done = branch.rig.command("import", blind)
            self.verdict(done.returncode == 1 and "read" in done.stdout + done.stderr, "an import that could read no part ended, or did not say what it needs", "P89", detail=done.stdout + done.stderr)
            branch.order("database", "set", *self.describe(blind, statements=reading))
            for command in [branch.begin("import", name, "--wait", 30) for name in databases]:
                self.verdict(command.wait(150) == 0, "an import did not end", "P52", "P89", detail=command.stdout.read()[-500:])
        self.withdraw("importing", *databases)
        branch.kill_leader()
        time.sleep(8)
        together(*(lambda name=name: branch.verify(name) for name in databases))
        ward.stop()
        self.verdict(not (left := branch.rig.drain()), "did not drain by itself", "P37", "P89", detail=[left, branch.trouble()])
        self.verdict(all(node.child.poll() is None for node in branch.everyone()), "a node stopped by itself", "P38")
