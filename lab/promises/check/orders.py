"""Callers that send events and wait for delivery, and the rules for their record.

Every write has an event for the tray, a stand-in store, whose history thus says what became of a write whose outcome was unknown.
A part's `n` is the number of events that its update has for the same database. Prescribers.java writes the same."""
import bisect
import collections
import contextlib
import itertools
import json
import queue
import random
import subprocess
import threading
import time

import model
from drill import Drill, path
from rig import Process, Store, clock, together
from ward import SETTLING, STRANGER

TRAY = "tray"
DATABASES = [f"{server}_orders_{way}" for server in ("pg", "my") for way in ("parts", "columns", "procedures")]
CALLERS = 12
TYPES = {"order": "INSERT INTO orders(entity, token, place, kind, wid, pad) VALUES (:entity, :token, :index, 'order', :value.id, :value.pad)",
         "refund": "CALL refund(:entity, :token, :index, :value)"}
STATES = {"applied", "parked", "given_up", "lost", "timed_out"}


def key(number: int) -> str:
    return f"chart/{number}"


def event(write: str, place: int) -> tuple[str, str, str]:
    """Its type, id and text."""
    lot = model.crc(f"{write}.{place}")
    return sorted(TYPES)[lot % 3 // 2], write, model.PAD_VALUES[lot % len(model.PAD_VALUES)]


def parts_of(database: str) -> str:
    """SQL for a table of each entity's `wid` and `n`."""
    if database.endswith("columns"):
        return "patients"
    field = "value::json->>'%s'" if database.startswith("pg") else "json_value(value, '$.%s')"
    return f"(select entity, {field % 'id'} as wid, cast({field % 'n'} as integer) as n from {'fencepost_parts' if database.endswith('parts') else 'latest'})"


def schema(database: str) -> str:
    """Each event notes the part that it finds. The events in `refuse` are rejected."""
    seen, refused = f"(select wid from {parts_of(database)} p where p.entity = new.entity)", "exists(select 1 from refuse where entity = concat(new.wid, '.', new.place))"
    if database.startswith("pg"):
        return f"""
            create table orders(seq bigserial, entity text, token bigint, place int, kind text, wid text, pad text, seen text);
            create index on orders(entity, token); create index on orders(wid);
            create function witness() returns trigger language plpgsql as $$ begin
              if {refused} then raise check_violation using message = 'not today'; end if;
              new.seen = {seen}; return new; end $$;
            create trigger witness before insert on orders for each row execute function witness();
            create procedure refund(e text, t bigint, i bigint, v text) language sql as $$
              insert into orders(entity, token, place, kind, wid, pad) values (e, t, i, 'refund', v::json->>'id', v::json->>'pad') $$;"""
    return f"""
        create table orders(seq bigint auto_increment primary key, entity varchar(200), token bigint, place int, kind text, wid varchar(200), pad text, seen text, key(entity, token), key(wid));
        create procedure refund(e varchar(200), t bigint, i bigint, v longtext) sql security invoker
          insert into orders(entity, token, place, kind, wid, pad) values (e, t, i, 'refund', json_value(v, '$.id'), json_value(v, '$.pad'));
        delimiter //
        create trigger witness before insert on orders for each row begin
          if {refused} then signal sqlstate '23000' set message_text = 'not today'; end if;
          set new.seen = {seen}; end//"""


class Orders:
    def __init__(self, plan: Drill, size: int) -> None:
        self.plan, self.rig, self.size, self.running = plan, plan.rig, size, True
        self.sessions: dict[str, queue.SimpleQueue] = {name: queue.SimpleQueue() for name in DATABASES}
        self.threads = [threading.Thread(target=self.work, args=[random.Random(plan.random.random())], daemon=True) for _ in range(CALLERS)]
        self.threads.append(threading.Thread(target=self.seek_halves, daemon=True))
        self.tray: Store = together(lambda: plan.add_store(TRAY), *(lambda name=name: self.add(name) for name in DATABASES))[0]
        self.java = Process(self.rig, "prescribers", [*self.rig.setup["java"], "Prescribers", self.rig.endpoints(), plan.random.getrandbits(32), self.rig.record,
                                                      *(plan.server(name).url + name for name in DATABASES)], stdin=subprocess.PIPE)
        self.rig.ward = self

    def add(self, name: str) -> None:
        server = self.plan.server(name)
        server.create(name)
        server.sql(name, schema(name))
        reads = {"statements": {**server.CALLS, **server.READS}} if name.endswith("procedures") else {}
        self.plan.order("database", "add", *self.plan.describe(name, events=TYPES, **reads))
        if name.endswith("parts"):
            server.audit_parts(name)

    def start(self) -> None:
        self.java.start()
        for thread in self.threads:
            thread.start()

    def stop(self) -> None:
        if self.running and (self.java.child.poll() is not None or not all(map(threading.Thread.is_alive, self.threads))):
            self.rig.note("problem", text="a caller that sends events has died: see the logs")
        self.running = False
        self.java.child.stdin.close()
        self.java.child.wait(90)
        for thread in self.threads:
            thread.join()

    # Looks into the databases

    def query(self, name: str, sql: str) -> list | None:
        """One row, on a connection that is open already. None if the server is down."""
        try:
            session = self.sessions[name].get_nowait()
        except queue.Empty:
            session = subprocess.Popen(self.plan.server(name).client(name), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
        with contextlib.suppress(OSError):
            session.stdin.write(f"select {self.plan.server(name).ARRAY}{sql};\n".encode())
            if line := session.stdout.readline():
                row = json.loads(line) if line.startswith(b"[") else None
                if row:
                    self.sessions[name].put(session)
                    return row
        session.kill()
        session.wait()
        return None

    def look(self, why: str, name: str, e: str, version: int, start: float) -> None:
        """A stand-in store cannot be asked quickly enough, so only its outages tell."""
        told = clock()
        row = name != TRAY and self.query(name, f"(count(*), (select wid from {parts_of(name)} p where entity = '{e}')) from orders where entity = '{e}' and token <= {version}")
        self.rig.note("look", why=why, database=name, e=e, version=version, t0=start, told=told, t1=clock(), **({"count": row[0], "part": row[1]} if row else {}))

    def seek_halves(self) -> None:
        for name in itertools.takewhile(lambda _: self.running, itertools.cycle(DATABASES)):
            joined = "string_agg(wid, ',')" if name.startswith("pg") else "group_concat(wid)"
            if row := self.query(name, f"({joined}) from {parts_of(name)} p where n <> (select count(*) from orders o where o.wid = p.wid)"):
                self.rig.note("halves", database=name, writes=row[0].split(",") if row[0] else [], t=clock())
            time.sleep(0.05)

    # Calls

    def ask(self, *request: object, **more: object) -> tuple[int, dict]:
        return self.rig.ask(random.choice(self.plan.everyone()).name, *request, timeout=7, **more)

    def work(self, dice: random.Random) -> None:
        while self.running:
            time.sleep(dice.uniform(0, 0.1))
            e, lot, names = key(int(self.size ** dice.random()) - 1), dice.random(), dice.sample([TRAY, *DATABASES], dice.randint(1, 3))
            events, parts = {name: dice.randrange(4) for name in names}, {name: True for name in names if dice.random() < 0.5}
            awaited = dice.choice([[], [], names, [dice.choice(DATABASES)]])
            if lot < 0.6:
                self.write(e, parts, events, awaited)
            elif (grant := self.lock(e, dice.sample([TRAY, *DATABASES], dice.randrange(3)))).get("token"):
                self.write(e, {name: dice.random() < 0.9 for name in parts}, events, awaited, grant)

    def lock(self, e: str, awaited: list[str], lease: int = 1000) -> dict:
        start = clock()
        status, answer = self.ask(path(e, "/lock"), "POST", json.dumps({"lease_ms": lease, "wait_ms": 1000, **({"wait_for": awaited} if awaited else {})}))
        for name in awaited * (status == 200):
            self.look("grant", name, e, answer["version"], start)
        return answer

    def write(self, e: str, parts: dict[str, bool], events: dict[str, int], awaited: list[str], grant: dict | None = None, write: str = "") -> int | None:
        """A part that is False is deleted. It is sent until its outcome is known, and now and then once more, or with one more event."""
        write, events = write or f"order-{random.getrandbits(48)}", {**events, TRAY: events.get(TRAY) or 1}
        values = {name: json.loads(model.text(write, events.get(name, 0))) if present else None for name, present in parts.items()}
        body = {"token": grant["token"], "parts": values} if grant else {"parts": {name: [{"op": "add", "path": "", "value": value}] for name, value in values.items()}}
        body["events"] = [{"database": name, "type": kind, "value": {"id": write, "pad": pad}} for place in range(max(events.values()))
                          for kind, _, pad in [event(write, place)] for name in events if place < events[name]]
        body.update({"wait_for": awaited, "wait_ms": random.choice([20, 1000])} if awaited else {})
        send = lambda body: self.ask(path(e, "/commit"), "POST", json.dumps(body)) if grant else self.ask(path(e), "PATCH", json.dumps(body), headers={"Idempotency-Key": write})
        start, out, doubt = clock(), "unknown", False
        while out == "unknown" and clock() < start + 60:
            asked, (status, answer) = clock(), send(body)
            if status == 200:
                out = "saved"
            elif answer.get("outcome") == "refused" and (not doubt or answer["code"] in SETTLING):
                out = "refused"
            else:
                doubt = True
                time.sleep(0.1)
        version = answer.get("version") if out == "saved" else None
        self.rig.note("order", id=write, e=e, t0=start, t1=clock(), out=out, version=version, parts=parts, events=events, code=answer.get("code"), **({"base": grant["version"]} if grant else {}))
        if version:
            self.heard(e, version, awaited, answer, asked)
            if (lot := random.random()) < 0.1:
                asked, (status, again) = clock(), send(body)
                if status == 200 and self.plan.verdict(again["version"] == version, "copies of one write got different answers", "P18", detail=[write, again]):
                    self.heard(e, version, awaited, again, asked)
            elif lot < 0.15:
                status, again = send({**body, "events": body["events"] + body["events"][:1]})
                self.plan.verdict(status != 200, "a token or key passed with other events", "P20", detail=[write, again])
        return version

    def wait(self, e: str, version: int, name: str) -> dict:
        start = clock()
        status, answer = self.ask(path(e, "/await"), "POST", json.dumps({"version": version, "wait_for": [name], "wait_ms": 1000}))
        if status == 200:
            self.heard(e, version, [name], answer, start)
        return answer.get("deliveries", [{}])[0]

    def heard(self, e: str, version: int, awaited: list[str], answer: dict, start: float) -> None:
        states, end = {each["database"]: each["state"] for each in answer.get("deliveries", [])}, clock()
        for name in awaited:
            if states.get(name) == "applied":
                self.look("write", name, e, version, start)
        if awaited:
            self.rig.note("wait", e=e, version=version, t0=start, t1=end, awaited=awaited, states=states, delivered=answer.get("delivered"))

    def collect(self) -> None:
        with open(f"{self.rig.record}/prescribers.jsonl") as file:
            for line in map(json.loads, file):
                self.rig.note(line.pop("k"), **line)
        for name in DATABASES:
            server = self.plan.server(name)
            rows = server.sql(name, f"select {server.ARRAY}(entity, token, place, kind, wid, pad, seen) from orders order by seq").split("\n")
            self.rig.note("orders database", database=name, rows=list(map(json.loads, filter(None, rows))), parts=[[row["e"], row["part"][0]] for row in server.history(name) if row["part"]])
        rows, parts, seen = [], [], {}
        for line in map(json.loads, filter(None, self.rig.command("store", "history", "--address", self.tray.address, check=True).stdout.split("\n"))):
            if "value" in line:
                seen[line["entity"]] = line["value"] and line["value"]["id"]
                parts += [[line["entity"], seen[line["entity"]]]] * bool(line["value"])
            rows += [[line["entity"], line["token"], place, each["type"], each["value"]["id"], each["value"]["pad"], seen.get(line["entity"])] for place, each in enumerate(line.get("events", []))]
        self.rig.note("orders database", database=TRAY, rows=rows, parts=parts)


class Rules:
    def __init__(self, court) -> None:
        """`court` is the Judge of the whole record."""
        self.court, self.notes = court, court.events
        if not self.notes["orders database"]:
            return
        self.chains = self.saved()
        self.losses = collections.defaultdict(list)
        for each in self.notes["lost"]:
            for line in each["lines"]:
                self.losses[each["database"], line["entity"]].append(line)
        for database in self.notes["orders database"]:
            rows, parts = collections.defaultdict(list), collections.defaultdict(list)
            for e, *row in database["rows"]:
                rows[e].append(tuple(row))
            for e, write in database["parts"]:
                parts[e].append(write)
            for e in self.chains.keys() | rows.keys() | parts.keys():
                self.arrivals(database["database"], e, rows[e], parts[e])
        links = {order["id"]: (token, order) for chain in self.chains.values() for token, order in chain}
        for halves in self.notes["halves"]:
            court.count(["P107"])
            if odd := [write for write in halves["writes"] if write not in links or self.fate(halves["database"], *links[write]) != "lost"]:  # a resync brings back only the state
                court.wrong("a database showed a part without the events of its update", ["P107"], halves["t"], database=halves["database"], writes=odd)
        for look in self.notes["look"]:
            self.look(look)
        for wait in self.notes["wait"]:
            self.wait(wait)
        for what in "events in the databases", "looks into a database after a grant that waited for it", "looks into a database after a write that waited for it":
            if court.counts[what] < 100:
                self.notes["problem"].append({"text": f"too few {what}"})

    def saved(self) -> dict[str, list[tuple[int, dict]]]:
        """Each entity's updates, in token order."""
        tokens = {write: token for each in self.notes["orders database"] if each["database"] == TRAY for _, token, _, _, write, _, _ in each["rows"]}
        chains = collections.defaultdict(list)
        for order in self.notes["order"]:
            if order.get("code") == "INVALID":
                self.court.breach("a valid update with events was refused as invalid", ["P106"], order["t0"], order=order)
            if token := order["version"] or order["out"] == "unknown" and tokens.get(order["id"]):
                chains[order["e"]].append((token, order))
        for chain in chains.values():
            chain.sort(key=lambda link: link[0])
            for before, (token, order) in zip([0] + [token for token, _ in chain], chain):
                if before == token or order.get("base", before) != before:
                    self.court.wrong("an update with events did not start from the one before it", ["P6", "P108"], order["t0"], order=order, before=before)
        return chains

    def fate(self, name: str, token: int, order: dict) -> str | None:
        """Why that database may lack the update."""
        if any((each["database"], each["e"], each["token"]) == (name, order["e"], token) for each in self.notes["given up"]):
            return "given_up"
        listed = any(line["cause"] == "went_back" and line["after"] < token <= line["through"] for line in self.losses[name, order["e"]])
        return "lost" if listed and any(each["database"] == name and order["t0"] < each["t"] for each in self.notes["restored"]) else None

    def arrivals(self, name: str, e: str, rows: list[tuple], parts: list[str]) -> None:
        decided = any(each["database"] == name and e in each["entities"] for each in self.notes["decided"])
        due, due_parts, spare, finds, present = [], [], set(), {}, None
        for token, order in self.chains[e]:
            fate, before = self.fate(name, token, order), present
            if name in order["parts"] and fate != "given_up":
                present = order["id"] if order["parts"][name] else None
                if present:
                    spare.add(present) if fate else due_parts.append(present)  # a resync brings a lost state back
            if not fate:
                due += [(token, place, *event(order["id"], place)) for place in range(order["events"].get(name, 0))]
                finds[token] = present if name == TRAY else present or before  # in a table, a deletion's events run before it
        got, repaired = [row[:-1] for row in rows], ["P109"] * bool(decided or self.losses[name, e])
        self.court.count(["P106", "P107", *repaired], len(due))
        self.court.count(["P108"], len(parts))
        self.court.counts["events in the databases"] += len(rows)
        breach = lambda rule, promise, **more: self.court.breach(rule, [promise, *repaired], database=name, entity=e, losses=self.losses[name, e], **more)
        if len(set(got)) < len(got):
            breach("an event ran twice", "P106", event=collections.Counter(got).most_common(1))
        elif set(got) - set(due):
            breach("a database has an event that was not saved, was given up, or is listed as lost", "P106", event=min(set(got) - set(due), key=str))
        elif set(due) - set(got):
            breach("a saved event never ran, and is not listed as lost", "P106", event=min(set(due) - set(got)))
        elif got != due:
            breach("events ran out of order", "P106", event=next(pair for pair in zip(got, due) if pair[0] != pair[1]))
        elif odd := [row for row in rows if row[-1] != finds[row[0]] and not (decided and row[-1] == STRANGER)]:
            breach("an event did not find the row as its own update left it" + ", after a repair" * len(repaired), "P107", event=odd[0], expected=finds[odd[0][0]])
        if not decided and (written := [write for write in parts if write not in spare]) != due_parts:
            how = "twice" if [write for write, _ in itertools.groupby(written)] == due_parts else "out of order, or not at all"
            breach(f"amid events, a part was written {how}" + ", after a repair" * len(repaired), "P108", got=parts[-8:], due=due_parts[-8:])

    def look(self, look: dict) -> None:
        name, promise, chain = look["database"], "P111" if look["why"] == "grant" else "P110", self.chains[look["e"]]
        if any(look["t0"] < each["t"] < look["t1"] for each in self.notes["servers stopped"]):
            return  # Fencepost may have asked the server before its restore, and this check afterwards.
        accepted = any(each["database"] == name and each["t"] < look["told"] for each in self.notes["accepting"])
        last = max((token for token, order in chain if token <= look["version"] and (name in order["parts"] or order["events"].get(name))), default=0)
        count, sent, parts = 0, 0, {None}
        for token, order in chain:
            excused = token > look["version"] or self.fate(name, token, order) and (accepted if look["why"] == "grant" else token < last)
            if name in order["parts"]:
                parts = parts if excused else set()
                parts.add(order["id"] if order["parts"][name] else None)
            if not excused and (name in order["parts"] or order["events"].get(name)):
                count, sent = count + order["events"].get(name, 0), max(sent, order["t0"])
        self.court.count([promise])
        self.court.counts[f"looks into a database after a {look['why']} that waited for it"] += "count" in look
        down = any(name in each["databases"] and each["t0"] < sent and look["told"] < each["t1"] for each in self.notes["away from orders"])
        if down or "count" in look and (look["count"] < count or look["part"] not in parts | {STRANGER}):
            self.court.wrong(f"a {look['why']} that waited for a database was told of updates that it lacked", [promise], look["told"], look=look, due=count, down=down)

    def wait(self, wait: dict) -> None:
        chain, states = self.chains[wait["e"]], wait["states"]
        self.court.count(["P110"])
        if set(states) != set(wait["awaited"]) or set(states.values()) - STATES or wait["delivered"] != (set(states.values()) == {"applied"}):
            self.court.breach("the answer to a wait contradicts itself", ["P110"], wait["t0"], wait=wait)
        for name, state in states.items():
            mine = [link for link in chain[:bisect.bisect_right(chain, wait["version"], key=lambda link: link[0])] if name in link[1]["parts"] or link[1]["events"].get(name)]
            if state == "parked" and not self.court.declared("parking", name, wait) or state in ("lost", "given_up") and not any(self.fate(name, *link) == state for link in mine[-1:]):
                self.court.breach(f"an update was called {state} without cause", ["P110"], wait["t0"], database=name, wait=wait, update=mine[-1:], losses=self.losses[name, wait["e"]])
