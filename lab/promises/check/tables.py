"""Tables that others write too, and tables whose keys tie entities together."""
import json
import random
import signal
import threading
import time

from drill import ALARM, Drill, increment, path
from plans import RECOVER, Stuck
from rig import Server, clock, need, together, wait_for
from ward import CALLERS, STRANGER, Ward, key

BEDS = 3  # for each clerk's eight patients


class Clerks(Ward):
    """Each caller admits, moves, links and deletes its own patients, and takes only steps that are valid after its last."""

    def __init__(self, plan: Drill, databases: list[str], *promises: str) -> None:
        super().__init__(plan, databases, 8 * CALLERS, "P92", *promises)
        self.stays: list[dict[str, dict]] = [{} for _ in range(CALLERS)]

    @staticmethod
    def clerk(e: str) -> int:
        return int(e.removeprefix(key(""))) % CALLERS

    def anything(self, e: str, dice: random.Random) -> None:
        clerk = self.clerk(e)
        stays = self.stays[clerk]
        if any(key(number) in self.unsettled for number in range(clerk, self.size, CALLERS)):
            return
        if e in stays and dice.random() < 0.4 and all(stay["mother"] != e for stay in stays.values()):
            if self.delete(e):
                del stays[e]
            return
        free = sorted({f"bed-{clerk}-{number}" for number in range(BEDS)} - {stay["bed"] for stay in stays.values()})
        stay = {"bed": dice.choice([*free, *free, None]), "mother": dice.choice([None, dice.choice([None, *sorted(stays.keys() - {e})])])}
        if self.patch(e, self.databases, f"ward-{dice.getrandbits(48)}", **stay):
            stays[e] = stay


class Tables(Drill):
    def mapping(self, name: str, *columns: str) -> tuple[str, ...]:
        return self.describe(name, columns={**Server.COLUMNS, "fields": {**Server.COLUMNS["fields"], **{each: each for each in columns}}})

    def parked_as(self, name: str, reason: str, entities: set[str], *promises: str) -> None:
        found = lambda: {row["entity"]: row["reason"] for row in self.parked(name)}
        right = wait_for(lambda: self.state(name).get("parked") == len(entities) and found() == dict.fromkeys(entities, reason), 2 * ALARM)
        self.verdict(right, f"not just the right entities were parked as {reason}", *promises, detail=right or [name, sorted(found().items() ^ dict.fromkeys(entities, reason).items())])

    def reconcile(self, name: str, keep: str, reason: str, *promises: str) -> list[dict]:
        done = self.rig.command("database", "reconcile", name, "--all", "--keep", keep, "--reason", reason, "--yes")
        self.verdict(done.returncode == 0, f"one command did not settle every {reason}", "P88", *promises, detail=[name, done.stderr[-500:]])
        return [json.loads(line) for line in done.stdout.splitlines()]

    # Rows that someone else changes

    def change(self, name: str, e: str) -> bool:
        """Whether there was a row to change."""
        value = json.dumps({"id": STRANGER, "n": 70})
        change = f"patients set wid = '{STRANGER}', n = 70 where" if name.endswith("columns") else f"fencepost_parts set value = '{value}' where value is not null and"
        count = " returning 1" if name.startswith("pg") else "; select row_count()"
        return self.server(name).sql(name, f"update {change} entity = '{e}'{count}", check=False) == "1"

    def rows_are_kept(self, name: str) -> None:
        """A row is changed, one is deleted, and one is inserted for a deleted part. The operator takes the department's side."""
        changed, deleted, inserted = keys = [f"theirs/{name}/{how}" for how in ("changed", "deleted", "inserted")]
        for e in keys:
            self.save(e, increment(name, id="ours"))
        deletion = lambda: json.dumps({"token": self.insist(path(inserted, "/lock"), "POST", "{}")["token"], "parts": {name: None}})
        need("a deletion is saved", lambda: "version" in self.insist(path(inserted, "/commit"), "POST", deletion(), good=(200, 409)), 45)  # a grant may end early
        question = json.dumps({"version": self.read(inserted)[0], "wait_for": [name], "wait_ms": 2000})  # a row that has yet to come is absent too
        need("the deletion has arrived", lambda: self.insist(path(inserted, "/await"), "POST", question)["deliveries"][0]["state"] == "applied", 45)
        rows = lambda: {e: part[1] for e, part in self.server(name).table(name).items() if e in keys}
        need("the rows have arrived", lambda: rows() == {changed: 1, deleted: 1})
        self.change(name, changed)
        self.sql(name, f"delete from patients where entity = '{deleted}'; insert into patients(entity, wid, n) values ('{inserted}', '{STRANGER}', 70)")
        versions = {e: self.save(e, increment(name, id="later")) for e in keys}
        self.parked_as(name, "ROW_CHANGED", set(keys), "P90")
        self.verdict(rows() == {changed: 70, inserted: 70} and wait_for(lambda: name in self.alarms(), ALARM), "a changed row was overwritten, or raised no alarm", "P90", detail=[name, rows()])
        printed = {line["entity"]: line["part"]["id"] for line in self.reconcile(name, "row", "row-changed", "P90") if "part" in line}
        parts = {e: self.read(e)[1].get(name, {}).get("n") for e in keys}
        self.verdict(parts == {changed: 70, deleted: None, inserted: 70} and printed == dict.fromkeys(keys, "later"), "reconciling did not keep the rows, or print the parts", "P88", detail=[parts, printed])
        lines = self.losses(name, "--accept", "--yes")
        listed = {line["entity"] for line in lines if line["cause"] == "passed_over" and line["after"] < versions[line["entity"]] <= line["through"]}
        self.verdict(listed == set(keys), "an update that a decision passed over was not listed", "P87", detail=lines)

    def fence_of_an_owner(self, name: str) -> None:
        """It has the shape that the last release gave it, and the nodes' account may not alter it."""
        self.rig.postgres.create(name)
        self.sql(name, """create table fencepost_fence(entity text collate "C" primary key, token bigint not null); create role guest login;
                          create table fencepost_fence_deleted as select entity from patients with no data; create unique index on fencepost_fence_deleted(entity);
                          grant create on schema public to guest; grant select, insert, update, delete on all tables in schema public to guest; grant all on all sequences in schema public to guest""")
        self.order("database", "add", *self.describe(name, user="guest"), "--force")
        self.save("owned", increment(name, id="ours"))
        statement, done = "ALTER TABLE fencepost_fence ADD COLUMN applied text", self.rig.command("database", "check", name)
        told = lambda text: statement in text.replace('"', "").replace("IF NOT EXISTS ", "")
        self.verdict(told(done.stdout + done.stderr) and wait_for(lambda: told(self.state(name).get("last_error") or ""), ALARM), "the owner was not told the statement", "P103",
                     detail=[self.state(name).get("last_error"), done.stdout[-400:]])
        self.sql(name, statement)
        self.verdict(wait_for(lambda: "owned" in self.rig.postgres.table(name), ALARM), "an update was not kept until the fence was altered", "P103", detail=self.state(name))

    def changed_after_giving_up(self, name: str) -> None:
        self.add(name)
        self.save("given", increment(name, id="first"))
        self.emptied(name)
        self.declare("parking", name)
        self.sql(name, "insert into refuse values ('given')")
        token = self.save("given", increment(name, id="second"))
        need("a parked update", lambda: self.state(name).get("parked"), 30)
        self.order("database", "give-up", name, "given", "--token", token, "--reason", "a check", "--yes")
        self.withdraw("parking", name)
        self.sql(name, "delete from refuse")
        self.change(name, "given")
        done = self.rig.command("database", "verify", name)
        self.verdict(done.returncode == 3, "verify passed a row that was changed after its update was given up", "P102", "P50", detail=done.stdout)

    def plan_strangers(self) -> None:
        """Others change busy rows in the midst of deliveries, while leaders, a server and all nodes die. Commands keep the rows, or the parts."""
        databases, done = ["pg_ward_columns", "my_ward_columns", "pg_ward_parts", "my_ward_parts"], threading.Event()
        ward, changed = Ward(self, databases, 240, "P90"), {name: set() for name in databases}
        together(*(lambda name=name: self.add(name) for name in databases))
        ward.start()
        self.declare("parking", *databases)
        together(*(lambda name=name: self.rows_are_kept(name) for name in databases[:2]),
                 lambda: self.fence_of_an_owner("pg_owned_columns"), lambda: self.changed_after_giving_up("my_given_columns"))

        def stranger(name: str, dice: random.Random) -> None:
            for number in dice.sample(range(ward.size), 100):
                if not done.wait(0.3):
                    self.change(name, key(number))

        def faults() -> None:
            def outage() -> None:
                with self.outage(self.random.choice([self.rig.postgres, self.rig.mariadb]), "power loss"):
                    time.sleep(3)
            try:
                self.shuffled(lambda: self.depose(pause=True, cut=True), outage, lambda: self.kill_all(power=True))
            finally:
                done.set()
        with self.fault("others change rows", [self.rig.postgres, self.rig.mariadb]):
            together(faults, *(lambda name=name, dice=random.Random(self.random.random()): stranger(name, dice) for name in databases))
            with ward.held():
                ward.visit(range(ward.size), ward.write)
            for name in databases:
                changed[name] = {row["e"] for row in self.server(name).history(name) if row["part"] and row["part"][0] == STRANGER and row["e"].startswith(key(""))}
                need("enough rows were changed", lambda: len(changed[name]) > 15, 0)
            together(*(lambda name=name: self.parked_as(name, "ROW_CHANGED", changed[name], "P90") for name in databases))
            for name in databases:
                self.rig.note("decided", database=name, entities=sorted(changed[name]), t=clock())
            commands = [self.begin("database", "reconcile", name, "--all", "--keep", "part", "--yes") for name in databases]
            self.random.choice(commands).stdout.readline()
            self.stop_leader(signal.SIGKILL)
            for command in commands:
                command.kill()
            together(*(lambda name=name: self.reconcile(name, "part", "row-changed", "P90") for name in databases))
        self.withdraw("parking", *databases)
        together(*(lambda name=name: self.verify(name) for name in databases))

    # A column that is filled in SQL

    def allergies(self, name: str) -> dict[str, str]:
        return dict(line.split("=") for line in self.sql(name, "select concat(entity, '=', allergy) from patients where allergy is not null").splitlines())

    def plan_adoption(self) -> None:
        """A column is filled before or after it is mapped, and adopted under load, while the command and a leader are killed, and a shard splits."""
        databases, everyone = ["pg_early_columns", "my_early_columns", "pg_late_columns", "my_late_columns"], range(900)
        ward = Ward(self, databases, len(everyone), "P91")
        ward.anything = lambda e, dice: ward.patch(e, databases, f"ward-{dice.getrandbits(48)}") if dice.random() < 0.8 else ward.look(e)  # patches keep the new field
        together(*(lambda name=name: self.add(name) for name in databases))
        ward.visit(everyone, ward.write)
        self.emptied(*databases)
        for name in databases:
            self.sql(name, "alter table patients add allergy text")
            if "early" in name:
                self.order("database", "set", *self.mapping(name, "allergy"))
            last = self.sql(name, "select max(seq) from audit")
            self.sql(name, f"update patients set allergy = concat('to ', entity) where entity not like '%7'; delete from audit where seq > {last}")
        filled = self.allergies(databases[0])
        self.declare("parking", *databases[:2])
        ward.start()
        for name in databases[2:]:
            self.refused("mapping a column that holds values", "P91", "database", "set", *self.mapping(name, "allergy"))
        self.stop_leader(signal.SIGKILL)
        for name in databases:
            self.verdict((found := self.allergies(name)) == filled, "updates erased a column that was filled in SQL", "P90", detail=[name, len(found), len(filled)])
            self.rig.note("decided", database=name, entities=sorted(filled), t=clock())
        with self.fault("a column is adopted", [], "P91"):
            words = {name: ("database", "set", *self.mapping(name, "allergy"), "--adopt-columns", "allergy") for name in databases}
            commands = [self.begin(*words[name]) for name in databases]
            wait_for(lambda: any("allergy" in part for part in self.read(key(self.random.choice(everyone)))[1].values()), 30)
            self.random.choice(commands).kill()
            self.stop_leader(signal.SIGKILL)
            for command in commands:
                command.kill()
            for done in together(self.split, *(lambda name=name: self.rig.command(*words[name]) for name in databases))[1:]:
                self.verdict(done.returncode == 0, "a column was not adopted", "P91", detail=(done.stdout + done.stderr)[-500:])
        self.withdraw("parking", *databases[:2])
        self.kill_all(power=True)
        with ward.held():
            ward.visit(everyone, ward.write)
            self.emptied(*databases)
        for name in databases:
            self.verdict((found := self.allergies(name)) == filled, "a column did not keep its values through its adoption", "P91", detail=[name, len(found), len(filled)])

        def adopted(e: str) -> None:
            parts = self.read(e)[1]
            self.verdict([part.get("allergy") for part in parts.values()] == [filled.get(e)] * len(databases), "a part lacks its adopted column", "P91", detail=[e, parts])
        ward.visit(everyone, adopted)
        together(*(lambda name=name: self.verify(name) for name in databases))

    # Keys between entities

    def tie(self, name: str, **declared: object) -> None:
        """What is declared holds for procedures, whose keys Fencepost does not see."""
        table = "patients" if name.endswith("columns") else "latest"
        self.server(name).create(name)
        if table == "patients":
            self.sql(name, "alter table patients add bed varchar(200), add mother varchar(200)")
        self.sql(name, f"alter table {table} add constraint one_to_a_bed unique (bed), add constraint born_of foreign key (mother) references {table} (entity)")
        self.order("database", "add", *(self.mapping(name, "bed", "mother") if table == "patients" else self.describe(name, independent_entities=False, **declared)))
        said = self.rig.command("database", "check", name).stdout
        reasons = ["one_to_a_bed", "born_of"] if table == "patients" else ["tying_fields" if declared else "its own statements"]
        self.verdict(all(each in said for each in ["is ordered", *reasons]), "database check did not say why a database is ordered", "P93", "P160", detail=said)

    def arrives(self, ward: Ward, when: str) -> None:
        """The clerks go on meanwhile, so a chain that can never apply shows as an update that grows old."""
        states = lambda: [each for each in self.rig.status().get("databases", []) if each["name"] in ward.databases]
        level = wait_for(lambda: (found := states()) and all(each["oldest_ms"] < 2000 and not each["parked"] for each in found), RECOVER / 2)
        if not self.verdict(level, f"a valid history did not arrive by itself {when}", "P92", detail=[(each["name"], each["pending"], each["parked"], each["oldest_ms"]) for each in states()]):
            raise Stuck

    def conflicts(self, name: str) -> None:
        """One patient waits for a bed that is given up later. Others were put into it by mistake, and then elsewhere."""
        move = lambda e, bed: self.save(f"conflict/{name}/{e}", increment(name, bed=bed))
        mistaken = {f"conflict/{name}/mistaken-{number}" for number in range(5)}
        move("holder", "taken"), move("leaver", "soon"), move("waiter", "soon")
        for number in range(5):
            move(f"mistaken-{number}", "taken"), move(f"mistaken-{number}", f"free-{number}")
        self.parked_as(name, "CONFLICT", mistaken | {f"conflict/{name}/waiter"}, "P93")
        move("leaver", None)
        self.parked_as(name, "CONFLICT", mistaken, "P92", "P93")
        self.reconcile(name, "part", "conflict", "P93")
        beds = self.sql(name, f"select bed from {'patients' if name.endswith('columns') else 'latest'} where entity like 'conflict/%' and bed is not null order by entity").split()
        self.verdict(beds == ["taken", *(f"free-{number}" for number in range(5)), "soon"], "settling conflicts did not leave the latest parts", "P93", detail=[name, beds])

    def plan_keys(self) -> None:
        """Beds are unique, and a baby needs its mother's row. Clerks take valid steps across shards, amid kills, a split and outages. Then some make mistakes."""
        rig, databases = self.rig, ["pg_ward_columns", "my_ward_columns", "pg_ward_procedures", "my_ward_procedures"]
        ward = Clerks(self, databases)
        together(*(lambda name=name: self.tie(name) for name in databases))
        self.declare("parking", *databases)
        ward.start()
        time.sleep(8)
        self.arrives(ward, "with no fault")
        self.shuffled(self.split, lambda: self.stop_leader(signal.SIGKILL), lambda: self.depose(pause=True, cut=True))
        self.arrives(ward, "with no outage")
        with self.outage(rig.postgres, "power loss"), self.outage(rig.mariadb, "kill"):
            time.sleep(5)
            self.stop_leader(signal.SIGKILL)
        self.kill_all(power=True)
        self.arrives(ward, "after an outage")
        together(*(lambda name=name: self.conflicts(name) for name in databases))
        self.withdraw("parking", *databases)
