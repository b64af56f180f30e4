"""Backups, drills and restores. Where a restore is to lose writes, only the ward calls that cluster."""
import glob
import json
import os
import shutil
import signal
import sys
import time

import model
from drill import ALARM, Drill, increment, path
from overrides import Overrides
from repairs import Branch
from rig import HERE, Server, clock, need, shell, together, wait_for
from ward import Ward, key

FOLLOW = 60  # seconds by which a backup that follows may be behind


class Backups(Overrides):
    written = model.BULK  # a database that the backup's cluster has

    def restored(self, source: str, *numbers: int, drill: bool = False) -> Branch:
        """New nodes at new addresses. Until they are resumed, they may call no database."""
        branch = Branch(self, numbers)
        marks = ", ".join(str(node.gid) for node in branch.everyone())
        with self.rig.rules(f"ct mark {{{marks}}} tcp dport 7500-7699 counter") as counted:
            for node in branch.everyone():
                node.start()
            branch.listening(*branch.everyone())
            branch.rig.command("init", "--cluster-id=branch", "--nodes", branch.rig.endpoints(), "--restore", source, *["--drill"] * drill, check=True)
            if drill:
                branch.read(key(0))
            for method, verb, body in [("PATCH", "", increment(self.written)), ("POST", "/lock", "{}")] + [("GET", "", None)] * (not drill):
                ask = lambda: branch.rig.ask(branch.everyone()[0].name, path(key(0), verb), method, body, timeout=15)
                status, answer = need("an answer that no election has cut short", lambda: (it := ask())[0] not in (0, 504) and it, 45)
                self.verdict(answer.get("outcome") == "refused" and status != 404, "a drill took a write, or a restored cluster served before it was resumed", "P133" if drill else "P131", detail=[method, verb, status, answer])
            time.sleep(2)
            self.verdict("packets 0 " in counted(), "a database was called by a drill, or before a restore was resumed", "P133" if drill else "P131", detail=counted())
        return branch

    # Backups of the ledger's cluster

    def examine(self, folder: str, number: int, since: float, until: float) -> None:
        """Every entity is read from a drill. The judge takes each answer for that of a read which lasted from `since` to `until`."""
        self.verdict((done := self.rig.command("backup", "verify", folder)).returncode == 0, "a finished backup did not pass its check", "P130", detail=done.stderr)
        drill = self.restored(folder, number, drill=True)
        shell(sys.executable, f"{HERE}/http_load.py", self.rig.record, 0, json.dumps(drill.rig.ports()), "backup", since, until)
        drill.destroy()

    def spoilt(self, folder: str) -> None:
        def flip(file: str) -> None:
            with open(file, "r+b") as opened:
                byte = os.pread(opened.fileno(), 1, at := self.random.randrange(os.path.getsize(file)))
                os.pwrite(opened.fileno(), bytes([byte[0] ^ 4]), at)
        copy, branch = f"{folder}-spoilt", Branch(self, (7,))
        branch.everyone()[0].start()
        any_file = lambda: self.random.choice(sorted(filter(os.path.getsize, glob.glob(f"{copy}/files/*"))))
        for way, spoil in {"a bit of a file": lambda: flip(any_file()), "a missing file": lambda: os.remove(any_file()),
                           "a bit of the manifest": lambda: flip(f"{copy}/manifest"), "no manifest": lambda: os.remove(f"{copy}/manifest")}.items():
            shutil.copytree(folder, copy)
            spoil()
            together(lambda: self.refused(f"checking a backup with {way}", "P130", "backup", "verify", copy),
                     lambda: self.refused(f"restoring a backup with {way}", "P130", "init", "--cluster-id=branch", "--nodes", branch.rig.endpoints(), "--restore", copy))
            shutil.rmtree(copy)
        branch.destroy()

    def plan_backup(self) -> None:
        """Backups are taken while shards split and leaders die, and one follows through a power loss until it is killed. Drills read them whole. Damaged ones are offered."""
        once, following = f"{self.rig.work}/once", f"{self.rig.work}/following"
        follower = self.begin("backup", "create", "--to", following, "--follow")

        def create() -> tuple[float, float]:
            wait_for(lambda: len(self.shards()) > model.SHARDS, 30)
            since = clock()
            self.order("backup", "create", "--to", once)
            return since, clock()
        with self.fault("a backup is taken", [], "P129"):
            span = together(create, self.split, lambda: (wait_for(lambda: glob.glob(f"{once}/files/*"), 60), self.stop_leader(signal.SIGKILL)))[0]
        self.examine(once, 5, *span)
        self.spoilt(once)
        self.shuffled(lambda: self.kill_all(power=True), lambda: self.depose(pause=True, cut=True))
        with self.outage(self.rig.postgres, "kill"):
            time.sleep(10)
        time.sleep(FOLLOW - 10)
        before = set(os.listdir(f"{following}/files"))
        wait_for(lambda: set(os.listdir(f"{following}/files")) - before, FOLLOW)  # so that it dies in the middle of a round
        self.verdict(follower.poll() is None, "a backup stopped following", "P129")
        follower.kill(), follower.wait()
        self.examine(following, 6, clock() - FOLLOW, clock())

    def move(self, source: str) -> None:
        """The ledger's callers are shut out from the backup until the nodes' end, so nothing may be lost. A server's backlog exists nowhere else."""
        rig, folder, server = self.rig, f"{self.rig.work}/{source}", self.random.choice([self.rig.postgres, self.rig.mariadb])
        with self.fault(f"every node is destroyed, and restored from a {source}", self.everyone(), "P131"):
            with self.outage(server, "kill"):
                self.serve(self.everyone(), "P12", at_least=4)
                with self.hushed():
                    if source == "backup":
                        self.order("backup", "create", "--to", folder)
                    for process in *self.everyone(), *rig.java:
                        process.stop()
                    if source == "folder":
                        (survivor := self.random.choice(self.everyone())).lose_power()
                        shell("cp", "-a", survivor.data, folder)
            with self.expect("silent", "P131", nodes=list(rig.nodes), clients=[]):
                for node in self.everyone():
                    self.replace_disk(node, old=False)
                    node.start()
                rig.command("init", "--cluster-id=promises", "--nodes", rig.endpoints(), "--restore", folder, check=True)
                self.restart(self.random.choice(self.everyone()), signal.SIGKILL)
                time.sleep(3)
            rig.java = [rig.java_client(index) for index in range(3)]
            with self.cold_imports(self.everyone()):
                command = self.begin("backup", "resume", "--yes")
                wait_for(lambda: rig.ready(["node-1"]), 30)
                command.kill()
                self.restart(self.random.choice(self.everyone()), signal.SIGKILL)
            with self.cold_imports(self.everyone()):
                self.order("backup", "resume", "--yes")
            self.settle("P131")
            self.catch_up()

    def plan_moving(self) -> None:
        """With a server's backlog in it, the cluster is destroyed and restored: from a backup, and from one node's folder. The resuming command and nodes are killed."""
        self.shuffled(lambda: self.move("backup"), lambda: self.move("folder"))

    # Restores that lose writes

    def commit(self, cluster: Drill, entity: str) -> tuple[str, dict]:
        body = json.dumps({"token": cluster.insist(path(entity, "/lock"), "POST", '{"lease_ms":10000}')["token"], "parts": {self.written: {"n": 1}}})
        return body, cluster.insist(path(entity, "/commit"), "POST", body)

    def outdated_backup(self, ward: Ward, cluster: Branch, folder: str, drill_number: int) -> tuple[float, dict[str, int]]:
        """It has a queue that its database gets afterwards. Returns when it began, and the version of each entity that a drill finds in it."""
        paused, versions = self.random.choice(ward.databases), {}
        cluster.order("database", "pause", paused)
        time.sleep(2)
        since = clock()
        cluster.order("backup", "create", "--to", folder)
        cluster.order("database", "resume", paused)
        ward.active = range(ward.active.start + 120, ward.active.stop + 120)  # so that some entities are not ahead, and some are newer than the backup
        drill = self.restored(folder, drill_number, drill=True)
        ward.visit(range(ward.size), lambda e: versions.update({e: drill.read(e)[0]}))
        drill.destroy()
        return since, versions

    def resume(self, ward: Ward, cluster: Branch) -> None:
        together(*(lambda name=name: cluster.order("database", "resume", name) for name in ward.databases))
        cluster.order("backup", "resume", "--yes")
        self.withdraw("importing", *ward.databases)

    def destroyed_under_load(self, ward: Ward, old: Branch) -> Branch:
        rig, folder = self.rig, f"{self.rig.work}/first"
        behind, away = self.random.sample([rig.postgres, rig.mariadb], 2)
        early = self.commit(old, "early")
        backup = self.outdated_backup(ward, old, folder, 12)
        late = self.commit(old, "late")
        with self.fault("every node is destroyed under load", old.everyone(), "P132"):
            with self.outage(behind, "kill"):  # so that it never gets what the other server has
                time.sleep(2)
                unsent = self.commit(old, "unsent")
                ward.abandoned = True
                old.destroy()
            with ward.held():
                new = self.restored(folder, 8, 9, 10)
                ward.rewind(new, *backup)
                self.declare("importing", *ward.databases)
            with self.outage(away, "kill"):
                command = new.begin("backup", "resume", "--yes", *(f"--without-database={name}" for name in ward.databases if self.server(name) is away))
                self.verdict(wait_for(lambda: new.rig.ask("node-8", path(key(0)) + "?allow_unknown_parts=true")[0] in (200, 404), 45), "a restore did not go on without a database", "P132", detail=new.trouble())
                time.sleep(4)
            command.kill()
            new.kill_leader()
            self.resume(ward, new)
        again = lambda entity, body: new.insist(path(entity, "/commit"), "POST", body, good=(200, 400, 409, 422, 504))
        self.verdict((answer := again("early", early[0])) == early[1], "a restore lost a receipt of the backup", "P129", "P18", detail=answer)
        for entity, (body, first) in ("late", late), ("unsent", unsent):
            before, answer = new.read(entity), again(entity, body)
            self.verdict((answer.get("outcome") == "unknown" or answer == first and before[1]) and new.read(entity) == before, "a write that is newer than the backup was refused, or ran again", "P134", detail=[entity, answer])
        return new

    def beside_the_old_cluster(self, ward: Ward, old: Branch) -> Branch:
        folder = f"{self.rig.work}/second"
        backup = self.outdated_backup(ward, old, folder, 13)
        with self.fault("a restore while the old cluster runs", old.everyone(), "P132"):
            new = self.restored(folder, 11)
            self.declare("importing", *ward.databases)
            self.resume(ward, new)
            rows = ward.rows()
            time.sleep(3)  # None of what the old cluster saves from now on may arrive
            self.verdict(wait_for(lambda: all(name in old.alarms() for name in ward.databases), ALARM), "the old cluster raised no alarm once it was shut out", "P132", detail=old.trouble())
            with ward.held():
                ward.rewind(new, *backup, rows)
            old.restart(old.everyone()[0], signal.SIGKILL)
            time.sleep(8)
        return new

    def plan_restore(self) -> None:
        """A second cluster is destroyed under load, and restored while PostgreSQL and MariaDB are ahead of the backup and one is down. It is restored again while it still runs."""
        rig, first, databases = self.rig, Branch(self), ["pg_ward_procedures", "my_ward_procedures", "pg_ward_columns", "my_ward_parts"]
        self.written, reading = databases[2], {"statements": {**Server.CALLS, **Server.READS}}
        for name in databases:
            self.server(name).create(name)
        first.found(*(self.describe(name, **(reading if name.endswith("procedures") else {})) for name in databases))
        first.order("database", "create-tables", "my_ward_parts", "--yes")
        rig.mariadb.audit_parts("my_ward_parts")
        rig.ward = ward = Ward(first, databases, 720, "P132")
        ward.active = range(480)
        ward.start()
        time.sleep(6)
        last = self.beside_the_old_cluster(ward, self.destroyed_under_load(ward, first))
        together(*(lambda name=name: last.verify(name) for name in databases))
        ward.stop()
        self.verdict(not (left := last.rig.drain()), "did not drain by itself", "P37", "P132", detail=[left, last.trouble()])
        self.verdict(all(node.child.poll() is None for node in last.everyone()), "a node stopped by itself", "P38")
