"""Corrupts a real record in one way at a time. The judge must name the promise that each way breaks."""
import collections
import pickle
from typing import Callable

import judge
import model
import ward


def corruptions(entities, events):
    """Yields the way and its promise, just after it has done the damage."""
    keys = model.keys()
    hot = entities[keys["hot"][0]]
    ledger = hot.history[model.LEDGER]
    calls = lambda entity=hot, **terms: [call for call in sorted(entity.calls, key=lambda call: call["t0"]) if all(call.get(name) == terms[name] for name in terms)]
    call = lambda **terms: (found := calls(**terms))[len(found) * 3 // 4]
    event = lambda kind: next(each for each in events if each["k"] == kind)
    everyone = [each for entity in entities.values() for each in entity.calls]
    during = lambda each, window: window["t0"] < each["t0"] < window["t1"]

    def stale(view):
        earlier = next(each for each in calls(out="seen") if each["v"])
        view.update(v=earlier["v"], f=earlier["f"], version=earlier["v"])

    def swap(rows):
        at = next(at for at in range(len(rows) - 1) if rows[at]["part"] and rows[at + 1]["part"])
        rows[at], rows[at + 1] = rows[at + 1], rows[at]

    def silence():
        for each in entities[keys["probe"][0]].calls:
            if during(each, event("serve")):
                each.update(out="unknown", code=None)

    def delay():
        for entity in entities.values():
            for row in entity.history.get("my_parts", []):
                row["at"] += 6

    def understate(field):
        for each in events:
            if each["k"] == "status":
                each["databases"]["pg_parts"][field] //= 10

    def accept(never):
        entity, write = next((entity, write) for entity in entities.values() for write in entity.writes.values() if write.get("never") == never)
        calls(entity, id=write["id"])[0].update(out="saved", version=ledger[0]["token"])

    def rerun():
        last = call(k="update", out="saved")
        hot.writes["later"] = {**hot.writes[last["id"]], "id": "later"}
        last.update(id="later", out="unknown")

    def copy():
        next(each for each in everyone if each.get("copy") and each["out"] == "saved" and len(calls(entities[each["e"]], id=each["id"], out="saved")) > 1)["version"] += 1

    return {
        "an acknowledged write vanishes": ("P1", lambda: ledger.remove(next(row for row in ledger if row["token"] == call(out="saved")["version"]))),
        "the coordinator forgets its last write": ("P1", lambda: stale(call(final=True, out="seen"))),
        "a database lacks its last updates": ("P2", lambda: hot.history["my_statements"].__delitem__(slice(-5, None))),
        "a trigger fires twice": ("P3", lambda: hot.history["pg_columns"].append(next(row for row in hot.history["pg_columns"] if row["part"]))),
        "a store swaps two updates": ("P4", lambda: swap(hot.history["stock"])),
        "a table with no tokens swaps two updates": ("P9", lambda: swap(hot.history["my_columns"])),
        "a database skips an update": ("P9", lambda: hot.history["pg_parts"].pop(3)),
        "a commit is saved after a newer grant": ("P5", lambda: hot.writes[calls(k="commit", out="saved")[0]["id"]].update(t=float("inf"))),
        "an update starts from an old record": ("P6", lambda: hot.writes[call(k="update", out="saved")["id"]].update(base=ledger[0]["token"])),
        "a token falls": ("P7", lambda: call(k="lock", out="seen").update(token=1)),
        "a token is given twice": ("P21", lambda: hot.calls.append(dict(call(k="lock", out="seen")))),
        "a read is stale": ("P8", lambda: stale(call(k="get", out="seen"))),
        "a grant is stale": ("P8", lambda: stale(call(k="lock", out="seen"))),
        "an update that changes nothing is stale": ("P8", lambda: stale(call(out="none"))),
        "an update that throws is stale": ("P8", lambda: stale(call(out="threw"))),
        "status leaves out pending updates": ("P10", lambda: understate("pending")),
        "status understates their age": ("P10", lambda: understate("oldest_ms")),
        "a cut-off node saves a write": ("P11", lambda: next(each for each in everyone if each["k"] == "patch" and "copy" not in each and each.get("node") in event("silent")["nodes"]
                                                             and during(each, event("silent"))).update(out="saved", version=1, t1=event("silent")["t1"] - 0.001)),
        "a healthy database is late": ("P12", delay),
        "a range does not serve": ("P12", silence),
        "a refused write is saved": ("P16", lambda: call(k="update", out="saved").update(out="refused", code="NO_QUORUM")),
        "a database holds what nobody sent": ("P17", lambda: hot.history["stock"].append({"token": 1 << 50, "part": ("nobody", 1, 0)})),
        "a copy gets another answer": ("P18", copy),
        "a released grant commits": ("P22", lambda: accept("released")),
        "a read shows wrong parts": ("P25", lambda: call(k="get", out="seen").update(f=1)),
        "If-Match is ignored": ("P26", lambda: hot.writes[call(k="patch", out="saved")["id"]].update({"if": 1})),
        "an earlier run of a function is saved": ("P29", rerun),
        "a caller hears of an unsaved update": ("P31", lambda: call(out="none").update(v=ledger[-1]["token"] + 1, version=ledger[-1]["token"] + 1)),
        "an answer rests on a preview that was never saved": ("P65", lambda: call(out="saved", runs=1, lock_first=False).update(previews={"1": ledger[-1]["token"] + 1})),
        "a second run gets a preview": ("P66", lambda: call(out="saved", runs=1, lock_first=False).update(runs=2, previews={"2": ledger[0]["token"]})),
        "a caller that locks first gets a preview": ("P66", lambda: call(runs=1, lock_first=True).update(previews={"1": ledger[0]["token"]})),
        "a Java call never ends": ("P32", lambda: call(k="get", c="java1").update(out="hung")),
        "a value is changed on its way": ("P44", lambda: (row := next(row for row in hot.history["my_columns"] if row["part"])).update(part=(*row["part"][:2], 1))),
        "an empty commit passes on an old record": ("P67", lambda: stale(calls(k="empty commit")[-1]) or calls(k="empty commit")[-1].update(out="seen")),
        "a part is unknown for no reason": ("P68", lambda: call(k="get", out="seen").update(unknown=["stock"])),
        "an answer is not described": ("P84", lambda: call(k="release").update(status=409, code="FENCED", outcome="refused")),
        "an outage parks a chain": ("P47", lambda: event("status")["databases"]["stock"].update(parked=1)),
    }


def of_the_ward(events):
    """The rows of a database's busiest entity that no restore has hurt, and a way to find the ward's calls."""
    database = next(each for each in events if each["k"] == "ward database" and each["table"])
    calls = lambda **terms: [each for each in events if each["k"] == "ward call" and all(each.get(name) == terms[name] for name in terms)]
    counts = collections.Counter(row["e"] for row in database["history"] if row["part"] and int(row["e"][8:]) >= 240 * any(each["k"] == "restored" for each in events))
    return database, [row for row in database["history"] if row["e"] == counts.most_common(1)[0][0]], calls


def of_an_import(_, events):
    database, rows, calls = of_the_ward(events)
    written = {row["e"] for row in database["history"]}
    untouched = next(e for e in database["table"] if e not in written)
    reads_in = lambda outage: [each for each in calls(lock=False, allowed=True) if outage["t0"] < each["t0"] and each["t1"] < outage["t0"] + 2.5]
    away = next(each for each in events if each["k"] == "away" and reads_in(each))
    read_meanwhile = lambda: reads_in(away)[0]
    return {
        "a row is not adopted": ("P52", lambda: calls(e=untouched, out="seen")[-1]["parts"].pop(database["database"])),
        "a patch begins from nothing": ("P52", lambda: (call := next(each for each in calls(out="saved") if "patch" in each))["parts"].update({call["patch"][0]: [call["id"], -1, 0]})),
        "an import writes to its database": ("P52", lambda: database["history"].append({"e": untouched, "token": None, "part": database["table"][untouched]})),
        "an import deletes a row": ("P52", lambda: database["table"].pop(untouched)),
        "an unknown part is written": ("P68", lambda: calls(out="saved")[0].update(blind=[database["database"]])),
        "a part is unknown unasked": ("P68", lambda: calls(out="seen", allowed=False)[0].update(unknown=[database["database"]])),
        "a caller that allows unknown parts is refused": ("P68", lambda: read_meanwhile().update(out="BUSY")),
        "a part is unknown after the import has ended": ("P68", lambda: next(each for each in reversed(calls(out="seen", allowed=True))).update(unknown=[database["database"]])),
        "a read waits for a database that is away": ("P68", lambda: read_meanwhile().update(t1=away["t1"] - 0.1)),
    }


def of_a_resync(_, events):
    database, rows, calls = of_the_ward(events)
    name, status = database["database"], next(each for each in reversed(events) if each["k"] == "status")
    restored = next(each for each in events if each["k"] == "restored" and each["database"] == name)
    ended = max(each["t"] for each in events if each["k"] == "withdrawn" and each["database"] == name)
    writes = [each for each in calls(out="saved") if name in each.get("patch", ())]
    lost = {each["e"] for each in writes if restored["since"] < each["t0"] < restored["t"]}
    later = next(each for each in writes if each["e"] in lost and each["t0"] > ended)
    hurt = next(row for row in database["history"] if row["e"] == "patient/0")
    return {
        "a resync skips an update of an entity that merely lags": ("P51", lambda: database["history"].remove(rows[-2])),
        "an entity that was behind misses an update after the resync": ("P51", lambda: database["history"].remove(next(row for row in database["history"] if row["part"] == later["parts"][name]))),
        "an alarm returns after the resync": ("P47", lambda: status["databases"][name].update(restore_alarms=[1])),
        "a chain is parked after the resync": ("P47", lambda: status["databases"][name].update(parked=1)),
        "a resync writes twice": ("P70", lambda: database["history"].append(hurt)),
        "a resync leaves an entity behind": ("P51", lambda: database["table"].update({"patient/0": ["old", 1, 0]})),
        "an alarm is raised for a database that was not restored": ("P47", lambda: status["databases"]["stock"].update(restore_alarms=[1])),
    }


def of_giving_up(_, events):
    database, rows, calls = of_the_ward(events)
    given_up = next(each for each in events if each["k"] == "given up" and each["database"] == database["database"])
    return {
        "an update goes without its data unasked": ("P48", lambda: events.remove(given_up)),
        "an update that was given up fires a trigger": ("P70", lambda: database["history"].insert(0, {**given_up, "part": calls(e=given_up["e"], out="saved")[0]["parts"][given_up["database"]]})),
        "a missing fence table costs an update": ("P71", lambda: database["history"].remove(rows[-2])),
    }


def of_repairs(_: dict, events: list[dict]) -> dict[str, tuple[str, Callable]]:
    of = lambda kind: next(each for each in events if each["k"] == kind and each["database"] == "pg_ward_procedures")
    history, lines, restored = of("ward database")["history"], of("lost")["lines"], of("restored")
    line_of = {line["entity"]: line for line in lines}
    queued = next(each for each in events if each["k"] == "ward call" and each["t0"] > restored["t"] and each["out"] == "saved"
                  and each["e"] in line_of and restored["database"] in each.get("patch", ()))
    patched = {(each["e"], each["version"]) for each in events if each["k"] == "ward call" and each["out"] == "saved" and "patch" in each}
    row = next(row for row in history if (row["e"], row["token"]) == (queued["e"], queued["version"]))
    return {
        "a resync passes over a queued update": ("P86", lambda: history.remove(row)),
        "it lists that update as lost": ("P87", lambda: history.remove(row) or line_of[row["e"]].update(through=row["token"])),
        "a loss is not listed": ("P87", lambda: lines.remove(next(line for line in lines if (line["entity"], line["through"]) in patched))),
        "the list names what the database has": ("P87", lambda: [line.update(after=0) for line in lines]),
    }


def of_strangers(_: dict, events: list[dict]) -> dict[str, tuple[str, Callable]]:
    history = of_the_ward(events)[0]["history"]
    theirs = next(row for row in history if row["part"] and row["part"][0] == ward.STRANGER)
    later = [row for row in history[history.index(theirs) + 1:] if row["e"] == theirs["e"]]
    return {
        "a changed row is overwritten before the decision": ("P90", lambda: later[0].update(at=theirs["at"] + 0.1)),
        "a decision for the part drops a parked update": ("P90", lambda: [history.remove(row) for row in later if row["part"] == later[0]["part"]]),
        "a decision is written again and again": ("P90", lambda: history.extend(later[-1:] * 2)),
    }


def of_orders(_: dict, events: list[dict]) -> dict[str, tuple[str, Callable]]:
    first = lambda kind, test=lambda _: True: next(each for each in events if each["k"] == kind and test(each))
    database, away = first("orders database"), first("away from orders", lambda each: each["databases"] == ["tray"])
    rows, parts = database["rows"], database["parts"]
    at = next(at for at, row in enumerate(rows) if row[2] == 1)
    look = lambda why: first("look", lambda each: each["why"] == why and each.get("count") and each["part"])
    early = first("order", lambda each: each["version"] and away["t0"] < each["t0"] and each["t1"] < away["t1"])
    return {
        "an event runs twice": ("P106", lambda: rows.append(rows[at])),
        "an event is lost": ("P106", lambda: rows.pop(at)),
        "events change places": ("P106", lambda: rows.insert(0, rows.pop(at))),
        "a refused update's event runs": ("P106", lambda: first("order", lambda each: each["version"]).update(out="refused", version=None)),
        "an event finds another part": ("P107", lambda: rows[at].__setitem__(-1, "later")),
        "a part arrives without its events": ("P107", lambda: first("halves")["writes"].append(early["id"])),
        "an event writes the part again": ("P108", lambda: parts.append(parts[-1])),
        "a write is called delivered too early": ("P110", lambda: look("write").update(count=look("write")["count"] - 1)),
        "a dead store is said to have a write": ("P110", lambda: events.append({**early, "k": "look", "why": "write", "database": "tray", "told": early["t1"]})),
        "an update is called lost": ("P110", lambda: (wait := first("wait")).update(states=dict.fromkeys(wait["awaited"], "lost"), delivered=False)),
        "a grant comes before an event": ("P111", lambda: look("grant").update(count=look("grant")["count"] - 1)),
        "a grant comes before a part": ("P111", lambda: look("grant").update(part="older")),
    }


def of_a_restore(_: dict, events: list[dict]) -> dict[str, tuple[str, Callable]]:
    name, calls = "pg_ward_procedures", [each for each in events if each["k"] == "ward call"]
    history = next(each for each in events if each["k"] == "ward database" and each["database"] == name)["history"]
    unsettled = {each["e"] for each in calls if each["out"] == "unsettled"}
    rewinds = [each for each in calls if each["out"] == "rewound" and each["e"] not in unsettled]
    after = lambda rewind: next(each for each in calls if each["e"] == rewind["e"] and each["t0"] > rewind["t0"])
    ahead = next(each for each in rewinds if (rows := each["rows"][name]) and rows[0]["token"] <= each["kept"] < rows[-1]["token"] and rows[0]["part"]
                 and after(each)["out"] == "seen" and not after(each)["unknown"])
    kept = next(row for row in history if row["e"] == ahead["e"])
    late = next(each for each in reversed(calls) if each["out"] == "saved" and name in each.get("patch", ()) and each["t1"] < rewinds[-1]["t0"])
    return {
        "a part is served that its database is ahead of": ("P132", lambda: after(ahead)["parts"].update({name: kept["part"]})),
        "the backup's queue is applied again": ("P132", lambda: history.append(kept)),
        "the old cluster delivers after the resume": ("P132", lambda: history.append({"e": late["e"], "token": late["version"], "part": late["parts"][name]})),
        "a backup lacks an update": ("P129", lambda: [each.update(since=each["t0"]) for each in rewinds]),
    }


WAYS = {"restore": of_a_restore, "events": of_orders, "basic": corruptions, "import": of_an_import, "resync": of_a_resync, "parking": of_giving_up, "repairs": of_repairs, "strangers": of_strangers}


def run(folder, corruptions):
    """Returns how many ways were tried, and those that went unnoticed."""
    entities, events = judge.load(folder)
    busiest = sorted(entities, key=lambda key: -len(entities[key].calls))[:8] + model.keys()["hot"][:1] + model.keys()["probe"]
    frozen = pickle.dumps(({key: entities[key] for key in busiest}, events))
    broken = lambda record, promise: sum(breach["promises"][promise] for breach in judge.Judge(*record).result()["breaches"])
    before, missed = judge.Judge(*pickle.loads(frozen)).result()["breaches"], []
    for way in (ways := corruptions(*pickle.loads(frozen))):
        record = pickle.loads(frozen)
        promise, corrupt = corruptions(*record)[way]
        corrupt()
        if broken(record, promise) <= sum(breach["promises"][promise] for breach in before):
            missed.append(way)
    return len(ways), missed
