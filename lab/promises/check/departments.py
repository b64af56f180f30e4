"""Imports, restores, giving up and changes of the list. They act on databases that only the ward writes, while the ledger's callers go on."""
import json
import signal
import time

from drill import ALARM, Drill, increment
from plans import DELIVER
from rig import clock, need, together, wait_for
from ward import Ward, key

PARK = 25  # seconds until an update that keeps failing must be parked: the 10 that are promised, and the first tries

# A value of each type that is easily spoilt on its way through JSON.
TYPES = {
    "pg_types_columns": {
        "numeric": "'123456789012345678901234567890.000000000000000000010'", "bigint": "9223372036854775807", "real": "'1.17549435e-38'", "double precision": "'NaN'",
        "money": "12.34", "boolean": "false", "char(5)": "'a'", "text": "E'é\\\\ 😀\\n'", "bytea": "'\\x00ff80'", "date": "'0044-03-15 BC'", "time": "'24:00'",
        "timetz": "'10:00:00.000001+05:45'", "timestamp": "'2027-03-28 02:30:00.123456'", "timestamptz": "'infinity'", "interval": "'1 mon -2 days 03:00:00.5'",
        "jsonb": "'null'", "json": "'{\"a\":1,\"a\":2}'", "uuid": "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'", "inet": "'::1/64'", "varbit": "'0010'",
        "int[]": "'[0:1]={1,NULL}'", "text[]": "'{\"a,b\",NULL,\"NULL\"}'", "int4range": "'[1,5)'", "point": "'(0.1,2)'"},
    "my_types_columns": {
        "decimal(65,30)": "'12345678901234567890123456789012345.000000000000000000000000000010'", "bigint unsigned": "18446744073709551615", "float": "1.2345678",
        "double": "0.30000000000000004", "bit(9)": "b'100000001'", "boolean": "2", "year": "0", "char(5)": "'a'", "text character set latin1": "'é'", "enum('2','1')": "'1'",
        "set('a','b')": "'a,b'", "binary(3)": "x'00ff'", "blob": "x'80ff00'", "date": "'0000-00-00'", "time(6)": "'-838:59:58.000001'", "datetime(6)": "'2027-03-28 02:30:00.123456'",
        "timestamp(3) null": "'2027-10-31 01:30:00.5'", "json": "'null'", "uuid": "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'", "inet6": "'::1'"}}


class Departments(Drill):
    # Importing

    def import_under_faults(self, names):
        rig, begin = self.rig, lambda: [self.begin("import", name, "--rate", 40) for name in names]
        with self.fault("import", [], "P52"):
            commands = begin()
            time.sleep(3)
            self.stop_leader(signal.SIGKILL)
            for command in commands:
                command.kill()
            commands = begin()
            for server, how in zip(self.random.sample([rig.postgres, rig.mariadb], 2), ["freeze", "power loss"]):
                with self.outage(server, how), self.expect("away"):
                    self.serve(self.everyone(), "P68", "P12", at_least=6)
                time.sleep(2)
            self.shuffled(self.split, lambda: self.kill_all(power=True))
            for command in commands:
                command.kill()
            for command in [self.begin("import", name, "--wait", 30) for name in names * 2]:
                self.verdict(command.wait(150) == 0, "an import did not end", "P52", detail=command.stdout.read()[-500:])
        self.withdraw("importing", *names)

    def rows_behind_its_back(self, name):
        keys = [f"late/{name}/{number}" for number in range(3)]
        rows = lambda: self.sql(name, "select count(*) from patients where entity like 'late/%' and wid = 'theirs' and n = 70")
        self.declare("parking", name)
        self.sql(name, "insert into patients(entity, wid, n) values " + ",".join(f"('{each}', 'theirs', 70)" for each in keys))
        versions = [self.save(each, increment(name, id="ours")) for each in keys]
        unadopted = lambda: sorted(row["entity"] for row in self.state(name).get("parked_chains", []) if row["reason"] == "UNADOPTED_ROW") == keys
        self.verdict(wait_for(unadopted, ALARM) and wait_for(lambda: name in self.alarms(), ALARM), "a row that was never adopted parked nothing, or raised no alarm", "P69", detail=self.trouble())
        yield
        self.order("database", "retry", name)
        self.refused("giving up the first write over a row", "P69", "database", "give-up", name, keys[0], "--token", versions[0], "--reason", "check", "--yes")
        self.rig.command("database", "resync", "--without-rewind", name)
        self.verdict(rows() == str(len(keys)) and wait_for(unadopted, ALARM), "a row that was never adopted was replaced", "P69", detail=rows())
        together(*(lambda at=at: self.rig.command("database", "reconcile", name, keys[at], "--if-version", versions[at], "--keep", "row") for at in range(len(keys))))
        for each in keys:
            self.verdict((parts := self.read(each)[1])[name]["n"] == 70, "reconciling did not keep the row", "P69", detail=parts)
        self.withdraw("parking", name)

    def column_types(self, name):
        """Each row is imported, deleted around Fencepost, and written again from its part."""
        types, server = TYPES[name], self.server(name)
        columns = [f"c{number}" for number in range(len(types))]
        shown = ", ".join(f"{column}::text" if server is self.rig.postgres else f"hex(concat({column}{' * 1e0' * (kind == 'float')}))" for column, kind in zip(columns, types))
        dump = lambda: self.sql(name, f"select {shown} from samples order by entity")
        server.sql(server.home, f"create database {name}")
        self.sql(name, f"create table samples(entity varchar(20) primary key, n bigint, {', '.join(f'{column} {kind}' for column, kind in zip(columns, types))});"
                       f"insert into samples values ('full', 0, {', '.join(types.values())}); insert into samples(entity, n) values ('null', 0)")
        before = dump()
        self.declare("importing", name)
        self.order("database", "add", *self.describe(name, columns={"table": "samples", "key_column": "entity", "key_prefix": f"{name}/", "fields": {each: each for each in ["n", *columns]}}), "--import")
        self.order("import", name)
        self.withdraw("importing", name)
        yield
        for entity in "full", "null":
            self.save(f"{name}/{entity}", increment(name))
        arrived = wait_for(lambda: self.sql(name, "select sum(n) from samples") == "2", DELIVER)
        self.verdict(arrived and dump() == before, "a column did not survive an import and a write", "P72", detail=[name, self.state(name).get("parked_chains"), before, dump()])

    def around(self, fault, *scenes):
        """Plays each scene up to its `yield`, then the fault, and then the rest."""
        together(*(lambda scene=scene: next(scene) for scene in scenes))
        fault()
        together(*(lambda scene=scene: next(scene, None) for scene in scenes))

    def plan_import(self):
        """Two tables are imported under load, while the command, leaders, both servers and all nodes are killed, and a shard splits."""
        names = ["pg_ward_columns", "my_ward_columns"]
        ward = Ward(self, names, 4000, "P52")
        self.declare("importing", *names)
        self.rig.http.order(do="allow_unknown_parts")
        for name in names:
            self.server(name).create(name)
            ward.seed(name, 3500)
            self.order("database", "add", *self.describe(name), "--import")
        ward.start()
        self.import_under_faults(names)
        self.around(lambda: self.stop_leader(signal.SIGKILL), *map(self.rows_behind_its_back, names))
        with self.outage(self.server(self.random.choice(names)), "kill"):  # no part may be unknown any more
            self.serve(self.everyone(), "P52", "P12", at_least=5)

    # Restores

    def tables(self, name):
        return ["fencepost_parts", "fencepost_parts_applied", "audit"] if name.endswith("parts") else ["fencepost_fence", "patients", "audit"]

    def standings(self, name):
        done = self.rig.command("database", "verify", name, "--json", "--show", 100_000)
        examples = json.loads(done.stdout)["examples"] if done.returncode in (0, 3, 4, 5) else []
        return done.returncode, {each["entity"]: each["standing"] for each in examples if each["standing"] not in ("in_step", "lagging", "parked")}

    def plan_resync(self):
        """Two databases go back to a backup. They are verified, and resynced twice at once, through an election and a split."""
        names, spoilt = ["pg_ward_parts", "my_ward_columns"], {"pg_ward_parts": "fencepost_parts set value = '{\"n\":-1}'", "my_ward_columns": "patients set n = -1"}
        ward = Ward(self, names, 480, "P51", "P70")
        self.add(*names)
        self.save("spoilt", increment(*names, id="ours"))
        ward.start()
        time.sleep(8)
        with ward.held():
            self.emptied(*names)
            for name in names:
                self.sql(name, "".join(f"create table backup_{table} as select * from {table};" for table in self.tables(name)))
            ward.active, since = range(240), clock()
        self.stop_leader(signal.SIGKILL)
        time.sleep(3)
        with self.fault("two databases go back to a backup", [self.rig.postgres, self.rig.mariadb]):
            with ward.held():
                self.emptied(*names)
                hurt = {}
                for name in names:
                    fence = self.tables(name)[0]
                    hurt[name] = self.sql(name, f"select entity from {fence} f where not exists (select 1 from backup_{fence} b where b.entity = f.entity and b.token = f.token)").split("\n")
                    self.declare("parking", name)
                    self.rig.note("restored", database=name, since=since, t=clock())
                    self.sql(name, "begin;" + "".join(f"delete from {table}; insert into {table} select * from backup_{table};" for table in self.tables(name)) + "commit")
                    self.sql(name, f"update {spoilt[name]} where entity = 'spoilt'")
                for name in names:
                    self.verdict(wait_for(lambda: self.state(name).get("restore_alarms"), ALARM), "a restored database raised no alarm", "P49", detail=name)
                ward.active = range(ward.size)
            time.sleep(2)
            for name in names:
                code, found = self.standings(name)
                expected = {**dict.fromkeys(hurt[name], "behind"), "spoilt": "different"}
                self.verdict(code == 3 and found == expected, "verify did not list just the entities that differ", "P50", detail=[name, code, sorted(found.items() ^ expected.items())])
            paused = self.random.choice(names)  # so that many entities merely lag
            self.order("database", "pause", paused)
            time.sleep(3)
            commands = [self.begin("database", "resync", "--without-rewind", "--data-went-back", name, "--rate", 1000) for name in names * 2]
            time.sleep(2)
            self.shuffled(self.split, lambda: self.stop_leader(signal.SIGKILL))
            self.order("database", "resume", paused)
            for command in commands:
                command.kill()
            for name, command in [(name, self.begin("database", "resync", "--without-rewind", "--data-went-back", name)) for name in names * 2]:
                kept = command.wait(150) == 3 and self.server(name).table(name)["spoilt"][1] == -1
                self.verdict(kept, "a resync overwrote a row that someone else had changed, or hid it", "P90", "P105", detail=command.stdout.read()[-500:])
            for command in [self.begin("database", "resync", "--without-rewind", "--data-went-back", name, "--replace-changed") for name in names * 2]:
                self.verdict(command.wait(150) == 5, "a resync did not end in agreement, or hid the loss", "P51", "P87", detail=command.stdout.read()[-500:])
        for name in names:
            self.accept_losses(name)
            self.verdict(wait_for(lambda: self.state(name).get("restore_alarms") == [], ALARM), "a resync did not clear the alarm", "P49", "P51", detail=self.state(name))
            self.withdraw("restored", name)
            self.withdraw("parking", name)
            counts = [row["part"] and row["part"][1] for row in self.server(name).history(name) if row["e"] == "spoilt"]
            self.verdict(counts == [1, -1, 1], "a write around Fencepost was not undone just once", "P70", detail=[name, counts])

    # Updates that do not arrive

    def give_up(self, ward, name, number):
        e = key(number)
        mine = lambda: [row for row in self.state(name).get("parked_chains", []) if row["entity"] == e]
        words = lambda token: ("database", "give-up", name, e, "--token", token, "--reason", "a check", "--yes")
        self.declare("parking", name)
        self.sql(name, f"insert into refuse values ('{e}')")
        first, second, third = (need("a write", lambda: ward.patch(e, [name], f"refused-{number}-{self.random.random()}")) for _ in range(3))
        need("a parked update", mine, 30)
        self.refused("giving up an update that is not the parked one", "P48", *words(second))
        self.rig.note("given up", database=name, e=e, token=first)
        command = self.begin(*words(first))
        yield
        command.wait(90)
        for _ in range(2):
            self.order(*words(first))
        self.verdict(wait_for(lambda: [row["token"] for row in mine()] == [second], ALARM), "the chain did not go on to its next update", "P48", detail=mine())
        self.sql(name, f"delete from refuse where entity = '{e}'")
        self.order("database", "retry", name, e)
        self.withdraw("parking", name)
        self.given_up[name] = [(e, first, "a check")]

    def keeps_failing(self, ward, name, number):
        e = key(number)
        write = lambda: need("a write", lambda: ward.patch(e, [name], f"stuck-{number}-{self.random.random()}"))
        write()
        need("the row", lambda: self.sql(name, f"select count(*) from patients where entity = '{e}'") == "1", 30)
        self.declare("parking", name)
        session = self.server(name).hold_rows(name, [e])
        tokens = [write() for _ in range(5)]
        failing = lambda: [row["token"] for row in self.state(name).get("parked_chains", []) if (row["entity"], row["reason"]) == (e, "FAILING")]
        self.verdict(wait_for(failing, PARK) == tokens[:1], "an update that keeps failing was not parked and named", "P73", detail=self.state(name))
        yield
        session.communicate()
        self.verdict(wait_for(lambda: self.state(name).get("parked") == 0, ALARM), "an update that kept failing did not go on by itself", "P73", detail=self.state(name))
        self.withdraw("parking", name)

    def missing_fence(self, name):
        fence = self.tables(name)[0]
        self.sql(name, f"alter table {fence} rename to put_away")
        self.verdict(wait_for(lambda: name in self.alarms(), ALARM), "a missing fence table raised no alarm", "P71", detail=self.trouble())
        yield
        time.sleep(4)
        anew = self.server(name).sql(name, f"select count(*) from {fence}", check=False)
        self.verdict(not anew and wait_for(lambda: name in self.alarms(), ALARM), "a missing fence table was made anew, or its alarm was forgotten", "P71", detail=[name, anew])
        self.sql(name, f"drop table if exists {fence}; alter table put_away rename to {fence}")

    def plan_parking(self):
        """Updates are given up, keep failing, and find no fence table, while leaders and all nodes are killed, and a shard splits."""
        names, self.given_up = ["pg_ward_parts", "my_ward_parts", "pg_ward_columns", "my_ward_columns", "pg_ward_statements"], {}
        ward = Ward(self, names, 250, "P48", "P70", "P71", "P73")
        ward.active = range(240)
        self.add(*names)
        ward.start()
        self.around(lambda: self.stop_leader(signal.SIGKILL), *(self.give_up(ward, name, 240 + index) for index, name in enumerate(names)))
        self.around(self.split, self.keeps_failing(ward, "pg_ward_columns", 248), self.keeps_failing(ward, "my_ward_columns", 249))
        self.around(lambda: self.kill_all(power=True), self.missing_fence("pg_ward_parts"), self.missing_fence("my_ward_columns"))
        for name in names:
            listed = [(row["entity"], row["token"], row["reason"]) for row in self.parked(name, "--given-up")]
            self.verdict(listed == self.given_up[name], "an update that was given up did not stay listed", "P48", detail=[name, listed])
        together(*(lambda name=name: self.rig.command("database", "resync", "--without-rewind", name) for name in names))

    # The list of databases

    def plan_list(self):
        """Real databases are added, moved and removed under load, while leaders are killed. Tables of many column types are imported."""
        names = ["pg_ward_parts", "my_ward_columns", "pg_ward_statements"]
        ward = Ward(self, names, 240, "P53")
        self.rig.http.order(do="allow_unknown_parts")
        self.add(*names)
        ward.start()
        self.around(lambda: self.stop_leader(signal.SIGKILL), *map(self.column_types, TYPES))
        with self.fault("the list of databases changes", [], "P53"):
            def move():
                for name in names:
                    self.order("database", "set", name, self.server(name).url.replace("127.0.0.1", "localhost") + name, "--connections", 2, "--skip-silent-nodes")
            together(move, lambda: self.depose(pause=True, cut=True))
            gone = self.random.choice(names)
            self.order("database", "pause", gone)
            time.sleep(2)
            self.refused("removing a database that lacks updates", "P53", "database", "remove", gone, "--yes", "--wait-seconds", 2)
            self.order("database", "resume", gone)
            with self.expect("removal", database=gone):
                command = self.begin("database", "remove", gone, "--yes")
                time.sleep(self.random.uniform(0.3, 1.2))
                self.stop_leader(signal.SIGKILL)
                if command.wait(90):
                    self.order("database", "remove", gone, "--yes")
            time.sleep(4)
