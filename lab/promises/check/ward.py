"""Callers of databases that a plan imports, restores, changes or gives up on, and the rules for their record.

Those break the ledger's rule that each database gets every update of a record that began empty. So the ward has entities of its own.
Each has one caller, who settles every write before the next, and so knows exactly what the record and each database must hold."""
import collections
import contextlib
import json
import random
import threading
import time
from typing import Callable

import model
from drill import Drill, increment, path
from rig import clock, need, together

CALLERS = 12
SETTLING = {"FENCED", "LOCK_TIMEOUT", "PRECONDITION_FAILED", "BACKLOG_FULL", "UNKNOWN_PART"}
LOCK = '{"lease_ms":1000,"wait_ms":3000}'
STRANGER = "stranger"  # the id in a row that was written around Fencepost
BUSY_WITHIN = 3  # seconds: the 2 that are promised, and one for this caller's own delays


def key(number):
    return f"patient/{number}"


class Ward:
    def __init__(self, plan, databases, size, *promises):
        self.plan, self.rig, self.databases, self.size = plan, plan.rig, databases, size
        self.active, self.unsettled, self.running = range(size), set(), True
        self.versions: dict[str, int] = {}
        self.abandoned = False  # Its cluster is gone, so a write in doubt is not sent again
        self.turns = [threading.Lock() for _ in range(CALLERS)]
        self.threads = [threading.Thread(target=self.work, args=[index, random.Random(plan.random.random())], daemon=True) for index in range(CALLERS)]
        self.rig.ward = self
        self.rig.note("ward", databases=databases, promises=promises)

    def seed(self, database, count):
        """Rows that were there first."""
        rows = {key(number): model.part(f"old-{number}", 100 + number, 1 + number % 9) for number in range(count)}
        values = ",".join(f"('{e}', '{write}', {n}, '{'b' * (1 + number % 9)}')" for number, (e, (write, n, _)) in enumerate(rows.items()))
        self.plan.sql(database, f"insert into patients(entity, wid, n, pad) values {values}; delete from audit")
        self.rig.note("ward seed", database=database, rows=rows)

    def start(self):
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.running = False
        for thread in filter(threading.Thread.is_alive, self.threads):
            thread.join()

    @contextlib.contextmanager
    def held(self):
        with contextlib.ExitStack() as stack:
            for turn in self.turns:
                stack.enter_context(turn)
            yield

    def work(self, index, dice):
        while self.running:
            time.sleep(dice.uniform(0.01, 0.2) * model.THIN ** 0.5)
            with self.turns[index]:
                if not self.abandoned and (mine := [number for number in self.active if number % CALLERS == index and key(number) not in self.unsettled]):
                    self.anything(key(dice.choice(mine)), dice)

    def anything(self, e, dice):
        lot, allowed, write = dice.random(), dice.random() < 0.7, f"ward-{dice.getrandbits(48)}"
        targets = dice.sample(self.databases, dice.randint(1, len(self.databases)))
        if lot < 0.25:
            self.look(e, allowed)
        elif lot < 0.6:
            self.patch(e, targets, write)
        elif grant := self.look(e, allowed, lock=True):
            put = {name: None if dice.random() < 0.1 else grant["parts"].get(name, {}).get("n", 0) + 1 for name in targets}
            parts = ",".join(f'"{name}":' + ("null" if n is None else model.text(write, n)) for name, n in put.items())
            self.settle(e, "POST", "/commit", ('{"token":%d,"parts":{%s}}' % (grant["token"], parts)).encode(), {}, id=write,
                        put={name: n and model.part(write, n) for name, n in put.items()}, blind=sorted(set(put) & set(grant.get("unknown_parts", []))))

    def patch(self, e, targets, write, **fields):
        return self.settle(e, "PATCH", "?allow_unknown_parts=true", increment(*targets, id=write, **fields), {"Idempotency-Key": write}, id=write, patch=targets)

    def visit(self, numbers: range, step: Callable[[str], object]) -> None:
        """Takes a step for each of these entities, which no caller may have just then."""
        together(*(lambda index=index: [step(key(number)) for number in numbers[index::CALLERS]] for index in range(CALLERS)))

    def write(self, e: str) -> int:
        return need("a write", lambda: self.patch(e, self.databases, f"ward-{random.getrandbits(48)}"))

    def delete(self, e: str) -> int | None:
        if grant := self.look(e, lock=True):
            put = dict.fromkeys(self.databases)
            return self.settle(e, "POST", "/commit", json.dumps({"token": grant["token"], "parts": put}), {}, put=put)

    def ask(self, *request, **more):
        return self.rig.ask(random.choice(self.plan.running() or self.plan.everyone()).name, *request, timeout=7, **more)

    def look(self, e, allowed=False, lock=False):
        start, query = clock(), "?allow_unknown_parts=true" * allowed
        status, answer = self.ask(path(e, "/lock") + query, "POST", LOCK) if lock else self.ask(path(e) + query)
        seen = status == 200 or answer.get("code") == "NOT_FOUND"
        self.rig.note("ward call", e=e, t0=start, t1=clock(), allowed=allowed, lock=lock, out="seen" if seen else answer.get("code"), unknown=answer.get("unknown_parts", []),
                      parts={name: model.digest(value) for name, value in answer.get("parts", {}).items()})
        return answer if seen else None

    def settle(self, e, method, verb, body, headers, **write):
        start, doubt = clock(), False
        while clock() < start + 90:
            status, answer = self.ask(path(e, verb), method, body, headers=headers)
            if doubt and answer.get("code") == "UNKNOWN_DATABASE" and (record := self.under_lock(e)):
                # No copy of the write can be saved any more, and the entity has no other caller. So its version tells.
                doubt = False
                if record["version"] > self.versions.get(e, 0):
                    status, answer = 200, record
            if status == 200:
                self.versions[e] = answer["version"]
                self.rig.note("ward call", e=e, t0=start, t1=clock(), out="saved", version=answer["version"], **write,
                              parts={name: model.digest(value) for name, value in answer.get("parts", {}).items()})
                return answer["version"]
            if answer.get("outcome") == "refused" and (not doubt or answer["code"] in SETTLING):
                return self.rig.note("ward call", e=e, t0=start, t1=clock(), out=answer["code"], **write)
            if self.abandoned:
                break
            doubt = True
            time.sleep(0.2)
        self.unsettled.add(e)
        self.rig.note("ward call", e=e, t0=start, t1=clock(), out="unsettled", **write)

    def under_lock(self, e: str) -> dict | None:
        """The record, after every write that was already waiting."""
        status, grant = self.ask(path(e, "/lock") + "?allow_unknown_parts=true", "POST", LOCK)
        return grant if status == 200 else None

    def rows(self) -> dict[str, dict[str, list[dict]]]:
        """What each entity's databases have applied so far."""
        found = {key(number): {name: [] for name in self.databases} for number in range(self.size)}
        for name in self.databases:
            for row in self.plan.server(name).history(name):
                if row["e"] in found:
                    found[row["e"]][name].append({"token": row["token"], "part": row["part"]})
        return found

    def rewind(self, restored: Drill, since: float, versions: dict[str, int], rows: dict | None = None) -> None:
        """The callers, who must be held, turn to a cluster whose backup began at `since` and has these versions."""
        for e, applied in (rows or self.rows()).items():
            self.rig.note("ward call", e=e, t0=clock(), t1=clock(), out="rewound", since=since, kept=versions[e], rows=applied)
        self.plan, self.abandoned = restored, False

    def collect(self):
        def read(index):
            for number in range(index, self.size, CALLERS):
                if not any(self.look(key(number)) or time.sleep(0.3) for _ in range(20)):
                    return self.rig.note("problem", text=f"{key(number)} could not be read at the end")
        together(*(lambda index=index: read(index) for index in range(CALLERS)))
        mine = lambda e: e.startswith(key(""))
        for name in self.databases:
            server = self.plan.server(name)
            self.rig.note("ward database", database=name, history=[row for row in server.history(name) if mine(row["e"])],
                          table=None if name.endswith("statements") else {e: part for e, part in server.table(name).items() if mine(e)})


def judge(court):
    """`court` is the Judge of the whole record."""
    events = court.events
    for ward in events["ward"]:
        calls, states, due = collections.defaultdict(list), collections.defaultdict(dict), collections.defaultdict(list)
        for seed in events["ward seed"]:
            for e, part in seed["rows"].items():
                states[e][seed["database"]] = part
        first = {e: dict(state) for e, state in states.items()}
        for call in events["ward call"]:
            calls[call["e"]].append(call)
        unsettled = {e for e in calls if not replay(court, ward["promises"], calls[e], states[e], due)}
        if sum(map(len, due.values())) < 200 or len(unsettled) > CALLERS:
            events["problem"].append({"text": "the ward settled too few writes"})
        for database in events["ward database"]:
            name, rows = database["database"], collections.defaultdict(list)
            for row in database["history"]:
                rows[row["e"]].append(row)
            for e in unsettled if "P132" in ward["promises"] else ():
                if len(ids := [row["part"][0] for row in rows[e] if row["part"]]) > len(set(ids)):
                    court.breach("an entity with a write in doubt got a write twice", ["P132", "P3"], database=name, entity=e, got=ids)
            for e in (states.keys() | rows.keys()) - unsettled:
                arrivals(court, ward["promises"], name, e, first.get(e, {}).get(name), due[e, name], rows[e], database["table"])


def replay(court, promises, calls, state, due):
    """What one entity's caller was told. Returns whether all its writes were settled."""
    version = 0
    for call in calls:
        if call["out"] == "unsettled":
            return False
        wrong = lambda rule, *more: court.breach(rule, [*more], call["t0"], call=call, expected=dict(state))
        going = {each["database"] for each in court.events["removal"] if each["t0"] < call["t1"] and call["t0"] < each["t1"]}
        for each in court.events["removal"]:
            if each["t1"] < call["t0"]:
                state.pop(each["database"], None)
        if call["out"] == "saved":
            if call.get("blind"):
                wrong("a part that was unknown was written", "P68")
            if call["version"] <= version:
                wrong("a token of the ward did not rise", *promises, "P7")
            written, version = dict(call.get("put", {})), call["version"]
            for name in call.get("patch", ()):
                _, n, pad = state.get(name) or (None, 0, 0)
                written[name] = [call["id"], n + 1, pad]
                if name not in going and call["parts"].get(name) != written[name]:
                    wrong("a patch of the ward did not run on the latest record", *promises)
            for name, part in written.items():
                due[call["e"], name].append({"token": call["version"], "part": part, "t": call["t0"], "acknowledged": call["t1"]})
                state[name] = part
            court.count(promises)
        elif call["out"] == "rewound":
            court.count(["P129"])
            for name, rows in call["rows"].items():
                writes = due[call["e"], name]
                if any(write["acknowledged"] < call["since"] and write["token"] > call["kept"] for write in writes):
                    wrong("a backup lacks an update that was acknowledged before it began", "P129")
                del writes[survivors(writes, call["kept"], rows):]
                state[name] = writes[-1]["part"] if writes else None
        elif call["out"] == "seen":
            court.count(promises)
            if any(call["parts"].get(name) != state.get(name) for name in (state.keys() | call["parts"].keys()) - going - set(call["unknown"])):
                wrong("the ward was shown other parts than its rows and writes add up to", *promises)
            if any(not call["allowed"] or not court.declared("importing", name, call) for name in call["unknown"]):
                wrong("a part was unknown to a caller that did not allow it", "P68")
        court.count(["P68"] * bool(call.get("blind")))
        if call.get("lock") is False and any(away["t0"] < call["t0"] and call["t1"] < away["t1"] for away in court.events["away"]):
            court.count(["P68"])
            if call["out"] != "seen" and (call["allowed"] or call["out"] != "BUSY") or call["t1"] - call["t0"] > BUSY_WITHIN:
                wrong("an importing database that is away held up a read", "P68", "P12")
    return True


def fits(write: dict, row: dict) -> bool:
    return write["part"] == row["part"] and row["token"] in (None, write["token"])


def survivors(writes: list[dict], kept: int, rows: list[dict]) -> int:
    """How many of an entity's writes to one database outlive a restore: those in the backup, and those that the database had."""
    places = iter(range(len(writes)))
    applied = [next((at + 1 for at in places if fits(writes[at], row)), 0) for row in rows]
    return max([sum(write["token"] <= kept for write in writes), *applied])


def own_rows(court, name: str, e: str, due: list[dict], rows: list[dict]) -> list[dict]:
    """Leaves out what strangers wrote, which only an operator may overwrite. Each of an operator's decisions may write the part once more, under a token of its own."""
    decisions = [each["t"] for each in court.events["decided"] if each["database"] == name and e in each["entities"]]
    own, spare, tokens, changed = [], list(decisions), {write["token"] for write in due}, None
    for row in rows:
        if row["part"] and row["part"][0] == STRANGER:
            court.count(["P90"])
            changed = row
            continue
        if changed and not any(changed["at"] < t < row["at"] for t in decisions):
            court.breach("a row that someone else had changed was overwritten", ["P90"], row["at"], database=name, theirs=changed, row=row)
        if own and row["part"] == own[-1]["part"] and row["token"] not in tokens and spare and spare[0] < row["at"]:
            spare.pop(0)
        else:
            own.append(row)
        changed = None
    return own


def arrivals(court, promises, name, e, present, due, rows, table):
    """One entity's history in one database. It is every write, less those given up, and those that a restore has lost and that are listed as lost."""
    given_up = {each["token"] for each in court.events["given up"] if (each["database"], each["e"]) == (name, e)}
    restores = [each for each in court.events["restored"] if each["database"] == name]
    lines = [line for each in court.events["lost"] if each["database"] == name for line in each["lines"] if line["entity"] == e]
    at_risk = lambda write: any(each["since"] < write["t"] < each["t"] for each in restores)
    covered = lambda line: [write for write in due if line["after"] < write["token"] <= line["through"]]
    listed = {write["token"] for line in lines for write in covered(line)}
    rows, expected, needed, after_a_loss = own_rows(court, name, e, due, rows), [], [], False
    for write in due:
        if write["token"] not in given_up:
            lost = write["token"] in listed and at_risk(write)
            fires = write["part"] or not name.endswith("columns")  # deleting a row that is not there fires no trigger
            if fires or present or lost:
                expected.append(write)
                if not lost and (fires or not after_a_loss):
                    needed.append(write)
            present, after_a_loss = write["part"], lost
    writes_left, rows_left = iter(expected), iter(rows)
    in_order = all(any(fits(write, row) for write in writes_left) for row in rows)
    missing = next((write for write in needed if not any(fits(write, row) for row in rows_left)), None)
    court.count(promises, len(rows))
    court.count(["P87"], len(listed))
    court.count(["P86"], sum(any(each["t"] < write["t"] < court.withdrawn("restored", each) for each in restores) for write in needed) * bool(lines))
    evidence = {"database": name, "entity": e, "due": [(write["token"], write["part"]) for write in expected][-12:], "got": [(row["token"], row["part"]) for row in rows][-12:]}
    arrived = lambda write: write["part"] and any(fits(write, row) for row in rows)
    if any(not (writes := covered(line)) or not all(map(at_risk, writes)) or any(map(arrived, writes[:-1])) for line in lines):  # the last one's state comes back
        court.breach("an update is listed as lost that was queued, or that the database has", ["P87"], lines=lines, **evidence)
    if not in_order:
        court.breach("a database of the ward got a write twice, out of order, or that it must not get", [*promises, "P3"], **evidence)
    elif missing:
        lacking = [write for write in needed if write["part"] and not arrived(write)] or [missing]
        if any(map(at_risk, lacking)):
            court.breach("a database lost a write that is not listed", [*promises, "P87"], lines=lines, **evidence)
        if not all(map(at_risk, lacking)):
            court.breach("a database of the ward lacks a write", [*promises, "P2", *["P86"] * bool(restores)], **evidence)
    elif table is not None and table.get(e) != present:
        court.breach("a table of the ward does not hold the latest part", promises, holds=table.get(e), latest=present, **evidence)
