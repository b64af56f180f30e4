"""Updates that a department's locks, code and columns hold up, beside porters whose moves must keep their order."""
import json
import signal
import subprocess
import time
from typing import Iterator

from departments import PARK
from drill import ALARM, increment, path
from failovers import FailOvers
from plans import DELIVER
from rig import Server, need, together, wait_for
from ward import STRANGER

# Each makes something else of a lock's time-out.
HANDLERS = {
    "pg_handler_procedures": """create procedure take(e text) language plpgsql as $$ begin
                                  begin update shelf set taken = taken + 1; exception when others then raise check_violation; end; end $$""",
    "my_handler_procedures": """delimiter //
                                create procedure take(e varchar(200)) sql security invoker begin
                                  declare continue handler for sqlexception begin end; update shelf set taken = taken + 1; end//"""}


class Holding(FailOvers):
    def transaction(self, name: str, sql: str) -> subprocess.Popen:
        """Another program's, which stays open."""
        session = subprocess.Popen(self.server(name).client(name), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        print(f"begin; {sql}; select 'held';", file=session.stdin, flush=True)
        need("a transaction", lambda: session.stdout.readline() == "held\n", 0)
        return session

    def has(self, name: str, e: str, write: str) -> bool:
        return self.sql(name, f"select wid from patients where entity = '{e}'") == write

    def locked_move(self, name: str, let_by: bool) -> Iterator[None]:
        """One patient's row is locked while he is moved. Another's move comes later, and so does a third's pulse."""
        locked, moved, pulsed = keys = [f"held/{name}/{let_by}/{who}" for who in ("locked", "moved", "pulsed")]
        for e in keys:
            self.save(e, increment(name, id="admitted"))
        need("the rows", lambda: all(self.has(name, e, "admitted") for e in keys), 30)
        session = self.server(name).hold_rows(name, [locked])
        for e in locked, moved:
            self.save(e, increment(name, id="move", bed=e))
        self.save(pulsed, increment(name, id="pulse"))
        self.verdict(wait_for(lambda: self.has(name, pulsed, "pulse"), DELIVER), "an update that is tied to nothing did not pass a locked one", "P144", detail=name)
        yield
        named = lambda: [each["entity"] for each in self.state(name).get("holding_updates", [])] == [locked] and [row["reason"] for row in self.parked(name)] == ["HOLDING"]
        self.verdict(wait_for(named, PARK), "status and the list of parked updates did not name a locked update that holds others", "P136", detail=self.state(name))
        self.verdict(self.has(name, moved, "admitted"), "a tied update passed a locked one", "P136", detail=name)
        if let_by:
            self.declare("parking", name)
            self.order("database", "let-by", name, locked)
            self.verdict(wait_for(lambda: self.has(name, moved, "move"), DELIVER), "let-by did not let the others pass", "P136", detail=self.state(name))
        session.communicate()
        self.verdict(wait_for(lambda: self.has(name, locked, "move") and self.has(name, moved, "move"), ALARM), "updates did not go on once a lock had ended", "P136", detail=self.state(name))
        if let_by:
            self.withdraw("parking", name)

    def handled_lock(self, name: str) -> Iterator[None]:
        self.server(name).create(name)
        self.sql(name, f"create table shelf(taken int); insert into shelf values (0);\n{HANDLERS[name]}")
        self.order("database", "add", *self.describe(name, statements={"write": "CALL take(:entity)", "unguarded": True}))
        self.declare("parking", name)
        session = self.transaction(name, "update shelf set taken = 0")
        self.save(f"handled/{name}", increment(name))
        yield
        time.sleep(DELIVER)
        state = need("a status", lambda: self.state(name))
        self.verdict(state["pending"] == 1 and all(row["reason"] == "FAILING" for row in state["parked_chains"]), "an update that met a lock was applied or rejected", "P138", detail=state)
        session.communicate()
        self.emptied(name)
        self.verdict((taken := self.sql(name, "select taken from shelf")) == "1", "an update that met a lock did not take effect just once", "P138", detail=[name, taken])
        self.withdraw("parking", name)

    def cutting_code(self, name: str) -> Iterator[None]:
        self.server(name).create(name)
        self.sql(name, "create procedure lax(e varchar(200), v longtext) sql security invoker insert ignore into audit(entity, value) values (e, v)")
        options = {"statements": {"write": "CALL lax(:entity, :value)", "unguarded": True}}
        self.order("database", "add", *self.describe(name, **options), "--force")
        self.save("lax", increment(name))
        yield
        self.verdict(not self.server(name).history(name) and self.state(name).get("pending") == 1, "code that may cut a value ran an update, or that was not kept", "P137", detail=self.state(name))
        self.order("database", "set", *self.describe(name, **options, trusted_code=["lax"]))
        self.verdict(wait_for(lambda: len(self.server(name).history(name)) == 1, ALARM), "code that is trusted did not run a kept update", "P137", detail=self.state(name))

    def unfit_value(self, name: str) -> None:
        status, answer = self.rig.ask("node-1", path(e := f"unfit/{name}"), "PATCH", increment(name, bed="b" * 201))
        self.verdict(status == 400 and answer["code"] == "INVALID" and self.read(e)[0] == 0, "a value that its column cannot keep was not refused", "P139", detail=[name, answer])

    def rejected_part(self, name: str) -> Iterator[None]:
        self.server(name).create(name)
        self.sql(name, "alter table patients add constraint sound check (wid <> 'wrong'); create table notes(token bigint)")
        self.order("database", "add", *self.describe(name, events={"note": "INSERT INTO notes VALUES (:token)"}))
        self.declare("parking", name)
        body = lambda write: json.dumps({**json.loads(increment(name, id=write)), "events": [{"database": name, "type": "note", "value": {}}]})
        tokens = [str(self.save(e := f"rejected/{name}", body(write))) for write in ("first", "wrong", "right")]
        yield
        self.parked_as(name, "REJECTED", {e}, "P45")
        self.reconcile(name, "part", "rejected", "P140")
        notes = lambda: self.sql(name, "select token from notes order by token").split()
        self.verdict(wait_for(lambda: self.has(name, e, "right") and notes() == tokens, DELIVER), "settling a rejection did not run each event once", "P140", detail=[name, tokens, notes()])
        self.withdraw("parking", name)

    def change_during_a_delivery(self, name: str) -> None:
        self.server(name).create(name)
        self.order("database", "add", *self.describe(name, statements={**Server.CALLS, **Server.READS}))
        self.save(e := f"guarded/{name}", increment(name, id="ours"))
        need("the row", lambda: e in self.server(name).table(name), 30)
        self.declare("parking", name)
        session = self.transaction(name, f"update latest set value = '{json.dumps({'id': STRANGER, 'n': 70})}'")
        self.save(e, increment(name, id="later"))
        time.sleep(self.random.uniform(0.1, 1))
        session.communicate("commit;\n")
        self.parked_as(name, "ROW_CHANGED", {e}, "P141")
        self.verdict((row := self.server(name).table(name)[e])[0] == STRANGER, "a change that was committed during a delivery was overwritten", "P141", detail=[name, row])
        self.reconcile(name, "row", "row-changed", "P141")
        self.withdraw("parking", name)

    def plan_holding(self) -> None:
        """Rows of ordered databases are locked through a leader's death. Departments' code hides time-outs and may cut values, and their columns refuse parts."""
        both = lambda kind: [f"pg_{kind}", f"my_{kind}"]
        ward = self.porters(both("ward_columns") + both("ward_procedures"), "P145")
        time.sleep(5)
        for name in both("ward_columns"):
            self.unfit_value(name)
        together(*(lambda name=name: self.change_during_a_delivery(name) for name in both("guarded_procedures")))
        self.around(self.split, *map(self.handled_lock, HANDLERS), *map(self.rejected_part, both("rejected_columns")), self.cutting_code("my_lax_procedures"))
        self.around(lambda: self.stop_leader(signal.SIGKILL), *(self.locked_move(name, let_by=False) for name in both("ward_columns")))
        self.around(lambda: None, *(self.locked_move(name, let_by=True) for name in both("ward_columns")))
        self.arrives(ward, "under its declarations")
        ward.check_order("P136", "P144")
