"""Child rows, `only`, authors, the history, listings and deletions. Each chart has one nurse, so all that was saved of it is known."""
import collections
import json
import random
import signal
import time
from typing import NamedTuple
from urllib.parse import quote

import model
from drill import ALARM, Drill, path
from rig import clock, need, together, wait_for

DATABASES, HISTORY = ["pg_lists_columns", "my_lists_columns"], "pg_history"
NURSES, CHARTS = 6, [f"chart/{number}" for number in range(120)]
LASTING = CHARTS[::2]  # These are never deleted, so every listing has them
SLACK = 0.1  # seconds by which a commit's time may be off
TABLES = """create table allergies(patient varchar(200), substance varchar(20), severity int, primary key (patient, substance), foreign key (patient) references patients(entity));
            create table changes(seq serial, patient varchar(200), kind varchar(10), substance varchar(20), severity int);
            create table notes(seq serial, entity varchar(200), token bigint, actor text, at %s);"""
TRIGGERS = {"pg": TABLES % "timestamptz" + """
                create function changed() returns trigger language plpgsql as $$ declare it allergies := coalesce(new, old); begin
                  insert into changes(patient, kind, substance, severity) values (it.patient, tg_op, it.substance, it.severity); return null; end $$;
                create trigger changed after insert or update or delete on allergies for each row execute function changed();""",
            "my": TABLES % "datetime(6)" + "".join(
                f"create trigger changed_{kind} after {kind} on allergies for each row insert into changes(patient, kind, substance, severity) values ({it}.patient, '{kind}', {it}.substance, {it}.severity);"
                for kind, it in (("INSERT", "new"), ("UPDATE", "new"), ("DELETE", "old")))}
SECONDS = {"pg": "extract(epoch from at)", "my": "timestampdiff(microsecond, '1970-01-01', at) / 1e6"}
OPTIONS = {"columns": {"table": "patients", "key_column": "entity", "fields": {"wid": "id"},
                       "children": {"/allergies": {"table": "allergies", "parent_column": "patient", "key_column": "substance", "fields": {"severity": "severity"}}}},
           "events": {"note": "INSERT INTO notes(entity, token, actor, at) VALUES (:entity, :token, :actor, :time)"}}
NOTES = [{"database": name, "type": "note", "value": {}} for name in DATABASES]


class Write(NamedTuple):
    token: int
    actor: str
    part: dict | None  # in both databases
    sent: float
    answered: float

    def allergies(self) -> dict[str, int]:
        return {each["substance"]: each["severity"] for each in self.part["allergies"]} if self.part else {}

    def fits(self, token: int, actor: str, seconds: float) -> bool:
        return (token, actor) == (self.token, self.actor) and self.sent - SLACK < seconds < self.answered + SLACK


def differences(before: dict[str, int], after: dict[str, int]) -> list[list]:
    return sorted([["DELETE", *each] for each in before.items() if each[0] not in after]
                  + [["UPDATE" if name in before else "INSERT", name, severity] for name, severity in after.items() if before.get(name) != severity])


class Charts(Drill):
    writes: dict[str, list[Write]] = {}

    def settled(self, target: str, method: str, body: str | None, headers: dict[str, str], good: tuple[int, ...]) -> dict:
        ask = lambda: (answer := self.rig.ask(random.choice(self.everyone()).name, target, method, body, headers=headers))[0] in good and [answer[1]]
        return need(f"{method} {target}", ask)[0]

    def look(self, e: str, only: str = "") -> dict:
        return self.settled(path(e) + f"?only={only}" * bool(only), "GET", None, {}, (200,))

    def note(self, e: str, dice: random.Random) -> None:
        actor, sent = f"nurse-{dice.getrandbits(48)}", time.time()
        part = {"id": actor, "allergies": [{"substance": name, "severity": dice.randrange(2)} for name in dice.sample(["latex", "nuts", "iodine", "dust", "o'clock"], dice.randrange(5))]}
        steps = [{"op": "add", "path": f"/{field}", "value": value} for field, value in part.items()]
        body = json.dumps({"parts": dict.fromkeys(DATABASES, steps), "events": NOTES})
        version = self.settled(path(e), "PATCH", body, {"Idempotency-Key": actor, "Fencepost-Actor": actor}, (200,))["version"]
        self.writes[e].append(Write(version, actor, part, sent, time.time()))
        seen = self.look(e, only := dice.choice(DATABASES))
        self.verdict((seen["version"], seen["parts"], seen.get("only")) == (version, {only: part}, [only]), "a read of only one part gave something else", "P161", detail=[e, part, seen])

    def delete(self, e: str, dice: random.Random) -> None:
        last, actor, sent = self.writes[e][-1], f"nurse-{dice.getrandbits(48)}", time.time()
        ask = lambda version: self.settled(path(e), "DELETE", None, {"If-Match": f'"{version}"', "Fencepost-Actor": actor}, (200, 412))
        kept = ask(last.token - 1).get("code") == "PRECONDITION_FAILED" and self.look(e)["parts"] == dict.fromkeys(DATABASES, last.part)
        self.verdict(kept, "a deletion ignored If-Match", "P168", detail=e)
        answer, seen = ask(last.token), self.look(e)  # The repeat of one that was saved gets 412
        self.verdict(not seen["parts"] and answer.get("version", seen["version"]) == seen["version"] > last.token, "a deletion left a part, or told a wrong version", "P168", detail=[e, answer, seen])
        self.writes[e].append(Write(seen["version"], actor, None, sent, time.time()))

    def listing(self) -> list[str]:
        found, after = [], ""
        while after is not None:
            page = self.settled("/v1/entities?prefix=chart%2F&limit=7" + f"&after={quote(after, safe='')}" * bool(after), "GET", None, {}, (200,))
            found, after = found + [each["key"] for each in page["entities"]], page["next"]
        return found

    def rows(self, name: str, columns: str, table: str, order: str = "seq") -> dict[str, list[list]]:
        """By their first column."""
        found = collections.defaultdict(list)
        for line in filter(None, self.sql(name, f"select {self.server(name).ARRAY}({columns}) from {table} order by {order}").split("\n")):
            e, *rest = json.loads(line)
            found[e].append(rest)
        return found

    def check_tables(self, name: str) -> None:
        changes, children = self.rows(name, "patient, kind, substance, severity", "changes"), self.rows(name, "patient, substance, severity", "allergies", "patient")
        notes = self.rows(name, f"entity, token, actor, {SECONDS[name[:2]]}", "notes")
        for e, writes in self.writes.items():
            lists, left = [write.allergies() for write in writes], changes[e]
            for before, after in zip([{}, *lists], lists):
                due = differences(before, after)
                got, left = sorted(left[:len(due)]), left[len(due):]
                if not self.verdict(got == due, "an update did not change just the child rows that differ", "P158", detail=[name, e, due, got]):
                    break
            self.verdict(not left and dict(children[e]) == lists[-1], "a list's rows are not just its elements", "P158", detail=[name, e, left, children[e]])
            noted = [write for write in writes if write.part]
            self.verdict(len(notes[e]) == len(noted) and all(write.fits(*row) for write, row in zip(noted, notes[e])),
                         "a statement did not get its own update's actor and time", "P164", detail=[name, e, noted, notes[e]])

    def ledger(self) -> dict[tuple[str, int], tuple]:
        return {(row["e"], row["token"]): row["part"] for row in self.rig.stores[model.LEDGER].history(model.LEDGER)}

    def check_history(self, earlier: set[tuple[str, int]]) -> None:
        """The ledger's callers go on, so it is held against the ledger as that was before, and as it is afterwards."""
        before, since = self.ledger(), clock()
        self.verdict(wait_for(lambda: self.state(HISTORY).get("oldest_ms", 1e9) / 1000 < clock() - since - 2, ALARM), "the history database fell behind", "P166", detail=self.state(HISTORY))
        rows = self.rows(HISTORY, "entity, token, actor, extract(epoch from time), parts::text, events::text", "fencepost_history", "token")
        for e, writes in self.writes.items():
            right = len(rows[e]) == len(writes) and all(write.fits(*row[:3]) and json.loads(row[3]) == dict.fromkeys(DATABASES, write.part) and json.loads(row[4] or "[]") == NOTES * bool(write.part)
                                                        for write, row in zip(writes, rows[e]))
            self.verdict(right, "the history's rows are not just a chart's updates", "P166", detail=[e, writes, rows[e]])
        told = [((e, row[0]), model.digest(parts[model.LEDGER])) for e in rows for row in rows[e] if model.LEDGER in (parts := json.loads(row[3] or "{}"))]
        lacking = before.keys() - earlier - dict(told).keys()
        self.verdict(len(told) == len(dict(told)) and not lacking, "the history lacks an update of the ledger's, or has one twice", "P166", detail=sorted(lacking))
        self.verdict(wait_for(lambda: set(told) <= self.ledger().items(), ALARM), "the history has what the ledger never got", "P166")
        self.rig.say(f"the history has {len(told)} updates of the ledger's, and {sum(map(len, self.writes.values()))} of charts")

    def add_departments(self) -> None:
        for name in DATABASES:
            self.server(name).create(name)
            self.sql(name, TRIGGERS[name[:2]])
            self.order("database", "add", *self.describe(name, **OPTIONS))

    def add_history(self) -> None:
        self.rig.postgres.sql("postgres", f"create database {HISTORY}")
        self.order("database", "add", *self.describe(HISTORY, receives="all", independent_entities=False))

    def plan_charts(self) -> None:
        """Nurses write lists in their own names, read single parts, delete charts and list them, beside a history database. Servers, leaders and all nodes fail, and shards split."""
        self.writes, done = {e: [] for e in CHARTS}, []
        self.add_departments()
        self.add_history()
        together(*(lambda mine=CHARTS[index::NURSES], dice=random.Random(self.random.random()): [self.note(e, dice) for e in mine] for index in range(NURSES)))
        self.catch_up()
        earlier = set(self.ledger())

        def nurse(mine: list[str], dice: random.Random) -> None:
            while time.sleep(dice.uniform(0, 0.1) * model.THIN ** 0.5) or not done:
                e = dice.choice(mine)
                (self.delete if e not in LASTING and self.writes[e][-1].part and dice.random() < 0.3 else self.note)(e, dice)

        def clerk() -> None:
            while time.sleep(0.5) or not done:
                found = self.listing()
                self.verdict(len(found) == len(set(found)) and set(LASTING) <= set(found) <= set(CHARTS), "a listing lacked an entity, or had one twice", "P167", detail=sorted(found))

        def faults() -> None:
            try:
                for server, fault in zip(self.random.sample([self.rig.postgres, self.rig.mariadb], 2), [self.split, lambda: self.stop_leader(signal.SIGKILL)]):
                    with self.outage(server, "power loss"):
                        fault()
                    time.sleep(3)
                self.shuffled(lambda: self.depose(pause=True, cut=True), lambda: self.kill_all(power=True))
            finally:
                done.append(True)
        together(faults, clerk, *(lambda mine=CHARTS[index::NURSES], dice=random.Random(self.random.random()): nurse(mine, dice) for index in range(NURSES)))
        found = sorted(self.listing())
        self.verdict(found == sorted(e for e in CHARTS if self.writes[e][-1].part), "a listing at rest is not just the entities with a part", "P167", detail=found)
        self.emptied(*DATABASES)
        together(*(lambda name=name: (self.check_tables(name), self.verify(name)) for name in DATABASES), lambda: self.check_history(earlier))
