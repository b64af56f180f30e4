"""Holds a record against the promises. An entity's true sequence is the ledger's history, never the coordinator's word."""
import bisect
import collections
import glob
import itertools
import json
import re

import model
import orders
import ward

SETTLING = {"FENCED", "LOCK_TIMEOUT", "PRECONDITION_FAILED", "BACKLOG_FULL"}
ERRORS = {400: {"INVALID", "UNKNOWN_DATABASE"}, 404: {"NOT_FOUND", "UNKNOWN_PATH"}, 405: {"METHOD_NOT_ALLOWED"}, 409: {"FENCED", "LOCK_TIMEOUT"},
          412: {"PRECONDITION_FAILED"}, 413: {"TOO_LARGE"}, 422: {"REQUEST_REUSED"}, 429: {"BUSY", "BACKLOG_FULL"}, 503: {"NO_QUORUM"}, 504: {"OUTCOME_UNKNOWN"}}
NEVER = {"reused": "P20", "released": "P22", "test": "P26"}
VIEWS = ("seen", "none", "threw")


def lines(path):
    with open(path, encoding="utf-8", errors="replace") as file:
        return [json.loads(line) for line in file if line.endswith("\n")]  # a client that was killed may leave half a line


class Entity:
    def __init__(self):
        self.calls, self.writes, self.history, self.table = [], {}, collections.defaultdict(list), {}


def load(folder):
    entities = collections.defaultdict(Entity)
    for path in glob.glob(f"{folder}/client-*.jsonl"):
        for line in lines(path):
            if line["k"] == "write":
                entities[line["e"]].writes[line["id"]] = line
            else:
                entities[line["e"]].calls.append(line)
    for name in model.AUDITED:
        with open(f"{folder}/database-{name}.json") as file:
            database = json.load(file)
        for row in database["history"]:
            entities[row["e"]].history[name].append({**row, "part": row["part"] and tuple(row["part"])})
        for key, part in (database["table"] or {}).items():
            entities[key].table[name] = tuple(part)
    return dict(entities), lines(f"{folder}/events.jsonl")


class Highest:
    """The highest number that anyone had been told before a given time."""

    def __init__(self, told):
        told = sorted(told)
        self.times, self.highest = [time for time, _ in told], list(itertools.accumulate((number for _, number in told), max))

    def before(self, time):
        at = bisect.bisect_left(self.times, time)
        return self.highest[at - 1] if at else 0


class Judge:
    def __init__(self, entities, events):
        self.entities, self.events = entities, collections.defaultdict(list)
        for event in events:
            self.events[event["k"]].append(event)
        self.began = self.events["began"][0]["t"]
        self.judged, self.counts, self.breaches = collections.Counter(), collections.Counter(), {}
        self.freezes = [fault for fault in self.events["fault"] if fault.get("frozen")]
        self.calls = sorted((call for entity in entities.values() for call in entity.calls), key=lambda call: call["t0"])
        self.starts = [call["t0"] for call in self.calls]
        self.deliveries = collections.defaultdict(list)  # database: (acknowledged, applied, entity, sent)
        for key, entity in entities.items():
            self.entity(key, entity)
        for rules in self.each_call, self.silence, self.service, self.delivery, self.status, self.described, self.the_rest, lambda: ward.judge(self), lambda: orders.Rules(self):
            rules()

    def result(self):
        faults = collections.Counter(fault["name"] for fault in self.events["fault"])
        return {"judged": self.judged, "counts": self.counts, "faults": faults, "breaches": list(self.breaches.values()),
                "problems": [event["text"] for event in self.events["problem"]]}

    def breach(self, rule, promises, at=None, **evidence):
        found = self.breaches.setdefault(rule, {"rule": rule, "promises": collections.Counter(), "count": 0, "examples": []})
        found["count"] += 1
        found["promises"].update(dict.fromkeys(promises, 1))
        if len(found["examples"]) < 3:
            during = at and [f"{fault['name']} {fault['targets']}" for fault in self.events["fault"] if fault["t0"] - 1 <= at <= fault["t1"] + 1]
            found["examples"].append({"seconds": at and round(at - self.began, 3), "during": during, **evidence})

    def wrong(self, rule, promises, at, client=None, **evidence):
        """A wrong answer also breaks what is promised of the faults of its time, unless its own client had just been frozen."""
        if not any(client in fault["targets"] and fault["t0"] - 1 <= at <= fault["t1"] + 1 for fault in self.freezes):
            promises = promises + sorted({each for fault in self.events["fault"] if fault["t0"] - 1 <= at <= fault["t1"] + 1 for each in fault["promises"]})
        self.breach(rule, promises, at, **evidence)

    def under(self, window):
        """The faults that held at its end, to tell one cause from another."""
        return " (" + ", ".join(sorted({fault["name"] for fault in self.events["fault"] if fault["t0"] <= window["t1"] - 0.5 <= fault["t1"]})) + ")"

    def during(self, window):
        """The calls that began in it."""
        return self.calls[bisect.bisect_right(self.starts, window["t0"]):bisect.bisect_left(self.starts, window["t1"])]

    def withdrawn(self, kind, declaration):
        """When it ended, if ever."""
        return min((event["t"] for event in self.events["withdrawn"]
                    if (event["what"], event["database"]) == (kind, declaration["database"]) and event["t"] > declaration["t"]), default=float("inf"))

    def declared(self, kind, database, span):
        """Whether the plan had said that of this one database, and had not withdrawn it before a call or a status began."""
        return any(event["database"] == database and event["t"] < span["t1"] and span["t0"] < self.withdrawn(kind, event) for event in self.events[kind])

    def count(self, promises, number=1):
        for promise in promises:
            self.judged[promise] += number

    # One entity at a time

    def entity(self, key, entity):
        chain, states = self.replay(key, entity)
        tokens = {write["id"]: token for token, write in chain}
        final = max((call["v"] for call in entity.calls if call.get("final") and call["out"] == "seen"), default=None)
        last = chain[-1][0] if chain else 0
        known = last if final is None or final > last else float("inf")  # how far the ledger tells the whole truth
        if final is not None and final < last:
            self.wrong("the coordinator lost an update that a database has", ["P1"], chain[-1][1]["t"], entity=key, final=final, ledger=last)
        acknowledged = self.outcomes(key, entity, tokens, known, final)
        self.views(key, entity, chain, states, known)
        self.previews(entity, states, known)
        self.tokens(key, entity, chain)
        for name in model.OTHERS:
            self.database(key, entity, name, chain, states, known, acknowledged)

    def replay(self, key, entity):
        """The ledger's writes in token order, and the record after each."""
        rows, chain, states, seen = entity.history.get(model.LEDGER, []), [], {0: {}}, set()
        self.order(key, entity, model.LEDGER, rows)
        state, version = {}, 0
        for row in sorted(rows, key=lambda row: row["token"]):
            write = entity.writes.get(row["part"] and row["part"][0])
            if not write:
                self.breach("a database holds what nobody sent", ["P17"], database=model.LEDGER, row=row)
            if not write or row["token"] == version:
                continue
            state = dict(state)
            for name in write.get("patch", ()):
                _, n, pad = state.get(name, (None, 0, 0))
                state[name] = write["id"], n + 1, pad
            for name, n in write.get("put", {}).items():
                state.pop(name, None)
                if n is not None:
                    state[name] = model.part(write["id"], n, write.get("size", 0) if name == model.BULK else 0)
            self.count(["P26"] if "patch" in write else ["P6"])
            self.count(["P17", "P21"])
            evidence = {"write": write, "token": row["token"], "before": version}
            if write.get("base", version) != version:
                self.wrong("an update did not start from the one before it", ["P6"], write["t"], **evidence)
            if write.get("if", version) != version:
                self.wrong("If-Match was ignored", ["P26"], write["t"], **evidence)
            if write.get("token", row["token"]) != row["token"] or row["token"] >= 1 << 53:
                self.wrong("saved under a wrong token", ["P21"], write["t"], **evidence)
            if state[model.LEDGER] != row["part"] and write["id"] not in seen:
                self.wrong("a patch did not run on the latest record" if "patch" in write else "a database got a wrong value",
                           ["P26", "P6"] if "patch" in write else ["P25"], write["t"], got=row["part"], **evidence)
                state[model.LEDGER] = row["part"]
            seen.add(write["id"])
            version, states[row["token"]] = row["token"], state
            chain.append((version, write))
        return chain, states

    def order(self, key, entity, name, rows):
        real, seen, sound = ["P43"] * (name in model.REAL), set(), True
        self.count(["P3", "P4", "P9", *real], len(rows))
        for before, row in zip([None] + rows, rows):
            write = row["part"] and row["part"][0]
            at = entity.writes.get(write, {}).get("t", 0)
            if write and write in seen or before and row["token"] and row["token"] == before["token"]:
                self.wrong("an update took effect twice", ["P3", *real], at, database=name, row=row)
                sound = False
            elif before and row["token"] and row["token"] < before["token"]:
                self.wrong("a database applied an older token", ["P4", "P5", *real], at, database=name, row=row, before=before)
                sound = False
            seen.add(write)
        return sound

    def outcomes(self, key, entity, tokens, known, final):
        """What each caller was told of its write, against what became of it. Returns when each was first acknowledged."""
        copies, updates, acknowledged = collections.defaultdict(list), {}, {}
        for call in entity.calls:
            if call["k"] == "update":
                updates[call["call"]] = call
                self.count(["P29"] if "id" in call else ["P30"] * (call["out"] in VIEWS))
            if "id" in call:
                copies[call["id"]].append(call)
        for write in entity.writes.values():
            mine, token, update = copies[write["id"]], tokens.get(write["id"]), updates.get(write.get("call"))
            saved = [call for call in mine if call["out"] == "saved"]
            settled = [call for call in mine if call["out"] == "refused" and call["code"] in SETTLING]
            evidence = {"write": write, "calls": mine or update, "ledger": token}
            if len(mine) > 1:
                self.count(["P18"], len(saved) + len(settled))
                if len({call["version"] for call in saved}) > 1 or saved and settled or any(call.get("code") == "REQUEST_REUSED" for call in mine):
                    self.wrong("copies of one write got different answers", ["P18"], write["t"], **evidence)
            if "never" in write:
                self.count([NEVER[write["never"]]])
                if token or saved:
                    self.wrong(f"a write that had to fail was saved ({write['never']})", [NEVER[write["never"]]], write["t"], **evidence)
            if update and update.get("id") != write["id"] and update["out"] != "hung":
                self.count(["P5"])
                if token:
                    self.wrong("a run of a function that was not its last was saved", ["P29"] + ["P30"] * (update["out"] in VIEWS), write["t"], **evidence)
            if update and update.get("code") == "UNKNOWN_DATABASE" and "nowhere" not in write["put"]:
                self.wrong("an update failed for another caller's fault", ["P30"], write["t"], **evidence)
            if settled or mine and all(call["out"] == "refused" for call in mine):
                self.count(["P16"])
                if token:
                    self.wrong("a refused write was saved", ["P16"] + ["P33"] * bool(update and update["interrupted"]), write["t"], **evidence)
            if saved:
                acknowledged[write["id"]], version = min(call["t1"] for call in saved), saved[0]["version"]
                self.deliveries[model.LEDGER].append((acknowledged[write["id"]], None, key, write["t"]))
                if token or version <= known or final is not None:
                    self.count(["P1"])
                self.count(["P2"])
                if token != version and (token or version <= known or final is not None and final < version):
                    self.wrong("an acknowledged update was lost, or saved under another token", ["P1", "P2"], write["t"], final=final, **evidence)
                elif not token:
                    self.breach("an acknowledged update never reached a database", ["P2"], write["t"], database=model.LEDGER, **evidence)
        return acknowledged

    def views(self, key, entity, chain, states, known):
        order, sent = [token for token, _ in chain], {token: write["t"] for token, write in chain}
        cleaned, deletions = ["P85"] * key.startswith("large/") + ["P114"] * key.startswith("crowd/"), self.deletions(entity, chain, known)
        acknowledged = Highest((call["t1"], call["version"]) for call in entity.calls if call["out"] == "saved")
        shown = Highest((call["t1"], call["v"]) for call in entity.calls if call["out"] in VIEWS and call["v"] in states)
        for call in entity.calls:
            wrong = lambda rule, promises, **more: self.wrong(rule, promises, call["t0"], call["c"], call=call, **more)
            if call["out"] in VIEWS:
                version, floor = min(call["v"], call.get("version", call["v"])), acknowledged.before(call["t0"])
                copied = ["P129", "P133"] * (call["c"] == "backup")
                turn = ["P31"] * (call["k"] == "update") + copied
                ahead = ["P65"] * (call.get("runs") == 1 and bool(call["previews"])) + copied
                ahead += ["P67"] * (call["k"] == "empty commit")
                self.count(["P8", "P25", *turn, *cleaned])
                what = {"seen": call["k"], "none": "update that changed nothing", "threw": "update that threw"}[call["out"]]
                if version < floor:
                    wrong(f"stale answer: {what}", ["P8", *ahead, *cleaned], acknowledged=floor)
                elif version < shown.before(call["t0"]):
                    wrong(f"older than what another had been shown: {what}", ["P8", *ahead], shown=shown.before(call["t0"]))
                if call["v"] <= known and (call["v"] not in states or sent.get(call["v"], 0) > call["t1"]):
                    wrong(f"showed an update that was not saved: {what}", ["P17", *turn, *cleaned])
            if (call["out"] in VIEWS or call["out"] == "saved") and call.get("v") in states:
                # A part that the answer names as unknown must be left out. `each_call` judges whether it may be unknown.
                due = {name: part for name, part in states[call["v"]].items() if name not in call.get("unknown", ())}
                if model.fingerprint(due) != call["f"]:
                    wrong("showed other parts than its version has", ["P25", *cleaned], expected=due)
            write = entity.writes.get(call.get("id"), {})
            if "changed" in call and (state := states.get(call["version"])) and state[model.LEDGER][0] == call["id"]:
                if call["changed"] not in self.answers_due(write["patch"], call, state, deletions):
                    wrong("a patch's answer differs from what was saved", ["P26"] + ["P18"] * ("copy" in call), expected=state)
            if call.get("code") == "PRECONDITION_FAILED" and "never" not in write and write.get("if", 0) in states and known == float("inf"):
                after = bisect.bisect_right(order, write.get("if", 0))
                if "if" not in write or after == len(order) or sent[order[after]] > call["t1"]:
                    wrong("a precondition failed although it held", ["P26"], write=write)
        self.power(entity, acknowledged)

    @staticmethod
    def deletions(entity, chain, known):
        """Each as (part, token, sent). Beyond an incomplete ledger's end, those that were sent on a record from there on, and not refused."""
        outcomes = collections.defaultdict(set)
        for call in entity.calls:
            outcomes[call.get("id")].add(call["out"])
        beyond = [(float("inf"), write) for write in entity.writes.values() if write.get("base", -1) >= known and outcomes[write["id"]] != {"refused"}]
        return [(name, token, write["t"]) for token, write in chain + beyond for name, n in write.get("put", {}).items() if n is None]

    @staticmethod
    def answers_due(names, call, state, deletions):
        """A repeat leaves out the parts that were deleted since. A client or a node may repeat a call unseen."""
        yield model.fingerprint({name: state[name] for name in names})
        deleted = {name for name, token, sent in deletions if name in names and token > call["version"] and sent <= call["t1"]}
        for count in range(1, len(deleted) + 1):
            for absent in itertools.combinations(deleted, count):
                yield model.fingerprint({name: state[name] for name in names if name not in absent})

    def power(self, entity, acknowledged):
        """Counts the requests that would have shown a stale answer, had the victim given one."""
        if len(entity.calls) < 200:
            return
        looks = [call for call in entity.calls if call["k"] in ("get", "lock") or call["k"] == "update" and "id" not in call]
        for window in self.events["aimed"]:
            newer = min((call["t1"] for call in entity.calls if call["out"] == "saved" and call["t0"] > window["t0"]), default=float("inf"))
            for call in looks:
                if newer < call["t0"] < window["t1"] and (call.get("node") in window["nodes"] or call["c"] in window["clients"]):
                    self.counts["looks at a deposed leader after its successor had saved a write"] += 1
        for freeze in self.freezes:
            for call in looks:
                if call["c"] in freeze["targets"] and -0.02 < call["t0"] - freeze["t1"] < 0.05 and acknowledged.before(call["t0"]) > acknowledged.before(freeze["t0"] + 1):
                    self.counts["looks by a client within 50 ms of its thaw, after another had saved a write"] += 1

    def previews(self, entity, states, known):
        """What a caller is told is judged like any other answer. This counts how much of that rested on a preview."""
        for call in entity.calls:
            if call["k"] != "update" or not call.get("runs"):
                continue
            self.count(["P66"])
            if set(call["previews"]) - ({"1"} if not call["lock_first"] else set()):
                self.breach("a preview for a second run, or for a caller that locks first", ["P66"], call["t0"], call=call)
            if (version := call["previews"].get("1")) is not None:
                self.count(["P65"])
                self.counts["functions that ran on a preview"] += 1
                self.counts["functions that ran on a preview, and then again"] += call["runs"] > 1
                if version <= known and version not in states:
                    self.counts["functions that were shown a record that was never saved"] += 1
                    if call["runs"] == 1 and call["out"] in ("saved", *VIEWS):
                        self.wrong("an answer rests on a preview that was never saved", ["P65"], call["t0"], call["c"], call=call)

    def tokens(self, key, entity, chain):
        grants = [call for call in entity.calls if call["k"] == "lock" and call["out"] == "seen"]
        out = Highest([(call["t1"], call["token"]) for call in grants] + [(call["t1"], call["version"]) for call in entity.calls if call["out"] == "saved"])
        order, used, given = [token for token, _ in chain], dict(chain), set()
        for call in grants:
            self.count(["P6", "P7", "P21"])
            wrong = lambda rule, promises, **more: self.wrong(rule, promises, call["t0"], call["c"], call=call, **more)
            if call["token"] in given or call["token"] in used and used[call["token"]].get("token") != call["token"]:
                wrong("a token was given twice", ["P21", "P7"])
            elif call["token"] <= max(call["v"], out.before(call["t0"])):
                wrong("a token did not rise", ["P7"], earlier=out.before(call["t0"]))
            if (at := bisect.bisect_right(order, call["v"])) < len(order) and order[at] < call["token"]:
                wrong("the lock passed on without the last update", ["P6"], missed=order[at])
            given.add(call["token"])
        self.count(["P5"], sum(out.before(write["t"]) > write["token"] for write in entity.writes.values() if "token" in write))
        for token, write in chain:
            if out.before(write["t"]) > token:
                self.wrong("a write was saved although a higher token was out before it was sent", ["P5"], write["t"], write=write, token=token, out=out.before(write["t"]))

    def database(self, key, entity, name, chain, states, known, acknowledged):
        rows, real, columns = entity.history.get(name, []), ["P43"] * (name in model.REAL), name.endswith("columns")
        due, present = [], False
        for token, write in chain:
            if name in write.get("patch", write.get("put")):
                part = states[token].get(name)
                if part or present or not columns:  # deleting a row that is not there fires no trigger
                    due.append((token, write, part))
                present = bool(part)
        if not rows and not due and name not in entity.table or not self.order(key, entity, name, rows):
            return
        for at, (token, write, part) in enumerate(due):
            row = rows[at] if at < len(rows) else None
            evidence = {"database": name, "write": write, "token": token, "row": row}
            if write["id"] in acknowledged:
                self.count(["P2"])
                self.deliveries[name].append((acknowledged[write["id"]], row.get("at") if row else float("inf"), key, write["t"]))
            if not row:
                if write["id"] in acknowledged:
                    self.breach("an acknowledged update never reached a database", ["P2"], write["t"], **evidence)
                else:
                    self.breach("an unknown write is in some of its databases only", ["P17"], write["t"], **evidence)
                continue
            if row["token"] not in (None, token) or (row["part"] and row["part"][0]) != (part and part[0]):
                if any(row["token"] == later if row["token"] else row["part"] == value for later, _, value in due[at + 1:]):
                    return self.wrong("a database shows an update without an earlier one", ["P9", "P2", *real], write["t"], **evidence)
                return self.wrong("a database holds what no saved update sent it", ["P17", *real], write["t"], **evidence)
            self.count(["P44"] * len(real))
            exact = part and "put" in write and name.endswith("parts")
            kept = not (row.get("born") and at and rows[at - 1]["born"] and row["born"] != rows[at - 1]["born"])
            if row["part"] != part or exact and row["text"] != model.crc(model.text(write["id"], part[1])) or not kept:
                self.wrong("a database got a wrong value", ["P44" if real else "P25"], write["t"], expected=part, **evidence)
            if row.get("previous") not in (None, due[at - 1][0] if at else 0):
                self.wrong("a write came with the wrong previous token", ["P4", *real], write["t"], **evidence)
        if len(rows) > len(due) and known == float("inf"):
            self.breach("a database holds what no saved update sent it", ["P17", *real], database=name, row=rows[len(due)])
        if name.endswith(("parts", "columns")) and len(rows) == len(due) and known == float("inf") and entity.table.get(name) != (rows[-1]["part"] if rows else None):
            self.breach("a table does not hold what its history adds up to", ["P43", "P44"], database=name, entity=key, table=entity.table.get(name))

    # Across entities

    def each_call(self):
        node_faults = [fault for fault in self.events["fault"] if fault["promises"]]
        for call in self.calls:
            typescript = call["c"] == "typescript"
            self.counts["TypeScript calls" if typescript else "Java calls" if "timeout" in call else "HTTP requests"] += 1
            self.count(["P83"] * typescript + ["P67"] * (call["k"] == "empty commit"))
            for name in call.get("unknown", ()):
                self.count(["P68"])
                first = self.entities[call["e"]].writes[call["id"]]["t"] if "copy" in call else call["t0"]  # a copy gets the first one's answer
                if not self.declared("importing", name, {**call, "t0": first}):
                    self.breach("a part was unknown although its database was not importing", ["P68", "P25"], call["t0"], call=call)
            if call["k"] in ("commit", "patch") or "id" in call:
                self.count(["P41"])
                if call.get("code") == "BACKLOG_FULL":
                    self.breach("BACKLOG_FULL although no backlog was near its share of the disk", ["P41"], call["t0"], call=call)
            if "timeout" in call:
                self.count(["P32"] + ["P33"] * bool(call.get("interrupted") and call["out"] != "saved"))
                frozen = sum(fault["t1"] - fault["t0"] for fault in self.freezes if call["c"] in fault["targets"] and fault["t0"] < call["t1"] and call["t0"] < fault["t1"])
                if call["out"] in ("hung", "crashed") or call.get("overlapped") or call["t1"] - call["t0"] > call["timeout"] + frozen + 5:
                    self.breach("a Java call overran its timeout, overlapped itself, or threw something undocumented", ["P83" if typescript else "P32"], call["t0"], call=call)
            elif call["status"] not in (0, 200) and call["out"] != "seen":
                self.count(["P27"])
                if call["code"] not in ERRORS.get(call["status"], ()) or call["outcome"] != ("unknown" if call["status"] == 504 else "refused"):
                    self.breach("an undocumented error", ["P27"], call["t0"], call=call)
            if call.get("heir") and not any(fault["t0"] < call["t1"] and call["t0"] < fault["t1"] for fault in node_faults):
                self.count(["P23"])
                if call.get("code") == "LOCK_TIMEOUT":
                    self.breach("an abandoned grant outlived its lease", ["P23"], call["t0"], call=call)

    def silence(self):
        for window in self.events["silent"]:
            for call in self.during(window):
                mine = call.get("node") in window["nodes"] or call["c"] in window["clients"] and (call["k"] != "update" or "id" in call)
                if mine and "copy" not in call and call["k"] != "release":
                    self.count(window["promises"])
                    if call["t1"] < window["t1"] and (call["out"] in ("seen", "saved") or call.get("node") and call.get("code") == "FENCED"):
                        self.wrong("a node answered without a majority that had caught up", window["promises"], call["t0"], call=call)

    def service(self):
        def judge(window, rule, saved, **evidence):
            times = [window["t0"], *sorted(call["t1"] for call in saved), window["t1"]]
            gap, at = max((later - earlier, earlier) for earlier, later in zip(times, times[1:]))
            if gap >= window["limit"]:
                self.breach(rule + self.under(window), window["promises"], at, for_seconds=round(gap, 1), **evidence)
        for window in self.events["serve"]:
            for key, node in itertools.product(window.get("keys", model.keys()["probe"]), window["nodes"]):
                calls = [call for call in self.entities[key].calls if call["node"] == node and window["t0"] < call["t0"] < window["t1"]]
                self.count(window["promises"], len(calls))
                judge(window, "a range saved nothing through a healthy node", [call for call in calls if call["out"] == "saved" and call["t1"] < window["t1"]],
                      entity=key, node=node, answers=collections.Counter(call.get("code") or call["out"] if call["t1"] < window["t1"] else "none in time" for call in calls))
        for window in self.events["progress"]:
            for key in window["keys"]:
                saved = [call for call in self.during(window) if call["e"] == key and call["out"] == "saved" and call["t1"] < window["t1"]]
                self.count(window["promises"], len(saved))
                judge(window, "a frozen client kept a lock beyond its lease", saved, entity=key)
        for window in self.events["detour"]:
            for key, client in itertools.product(window["keys"], window["clients"]):
                saved = [call for call in self.entities[key].calls if call["c"] == client and call["out"] == "saved" and window["t0"] < call["t0"] and call["t1"] < window["t1"]]
                self.count(window["promises"], len(saved))
                judge(window, "a Java client did not get round a node that it cannot reach", saved, entity=key, client=client)
        for window in self.events["follow"]:
            for call in self.during(window):
                if call.get("timeout", 0) > 5 and not call.get("interrupted"):
                    self.count(window["promises"])
                    if call["out"] == "unknown" or call.get("code") == "NO_QUORUM":
                        self.breach("a Java client did not find its leader after all was well", window["promises"], call["t0"], call=call)

    def delivery(self):
        for window in self.events["deliver"]:
            but = set(window["but"])
            for name in window["databases"]:
                for acknowledged, applied, key, _ in self.deliveries[name] if name in model.REAL else ():
                    if window["t0"] < acknowledged < window["t1"] and key not in but and min(applied, acknowledged + window["limit"]) < window["t1"]:
                        self.count(window["promises"])
                        if applied > acknowledged + window["limit"]:
                            self.breach(f"an update waited over {window['limit']} s for a database that could take it" + self.under(window), window["promises"], acknowledged,
                                        database=name, entity=key, waited=str(round(applied - acknowledged, 1)))
                for status in self.events["status"] if name not in model.REAL else ():  # a store's history has no times
                    if window["t0"] + window["limit"] < status["t0"] < window["t1"] and status["databases"][name]["oldest_ms"] > 1000 * window["limit"]:
                        self.breach("a healthy store fell behind", window["promises"], status["t0"], database=name, status=status["databases"][name])

    def status(self):
        samples = sorted(self.events["status"], key=lambda status: status["t0"])
        for window in self.events["down"]:
            inside = [status for status in samples if status["complete"] and window["t0"] < status["t0"] and status["t1"] < window["t1"]]
            terms = lambda status: max(term or 0 for _, _, term in status["shards"])
            start = min((terms(status) for status in samples if status["complete"] and status["t0"] > window["t0"] - 3), default=0)
            for name in window["databases"]:
                waiting = sorted(acknowledged for acknowledged, _, _, sent in self.deliveries[name] if sent > window["t0"])
                for status in inside:
                    said, due = status["databases"][name], bisect.bisect_left(waiting, status["t0"] - 2)
                    self.count(window["promises"], bool(due))
                    if said["pending"] < due or due and said["oldest_ms"] / 1000 < status["t0"] - waiting[0] - 2 * (2 + terms(status) - start):
                        self.breach("status understated the lag", window["promises"], status["t0"], database=name, said=said, pending=due, age=round(status["t0"] - waiting[0], 1))
        for window in self.events["dead"]:
            for status in samples:
                if window["t0"] + 1 < status["t0"] and status["t1"] < window["t1"]:
                    self.count(window["promises"])
                    if status["nodes"].get(window["node"]) != "unreachable":
                        self.breach("status did not name a dead node", window["promises"], status["t0"], nodes=status["nodes"])
        rejecting = min((event["t"] for event in self.events["rejecting"]), default=float("inf"))
        for status in samples:
            self.count(["P47"])
            for name, said in status["databases"].items():
                if (said["restore_alarms"] and not self.declared("restored", name, status)
                        or said["parked"] and status["t1"] < rejecting and not self.declared("parking", name, status)):
                    self.breach("a false alarm, or parked although nothing was rejected", ["P47"], status["t0"], database=name, said=said)

    def described(self):
        for document in self.events["openapi"]:
            statuses, route = collections.defaultdict(set), None
            for line in document["text"].split("\ncomponents:")[0].split("\n"):
                if found := re.match(r"  (/\S*):|    (get|patch|post):|        \"(\d{3})\":", line):
                    if found[1]:
                        route = found[1]
                    elif found[2]:
                        operation = route, found[2]
                    else:
                        statuses[operation].add(int(found[3]))
            for call in self.calls:
                if call.get("status"):
                    self.count(["P84"])
                    operation = ("/v1/entities/{key}", call["k"]) if call["k"] in ("get", "patch") else ("/v1/entities/{key}/" + call["k"], "post")
                    if call["status"] not in statuses[operation]:
                        self.breach("an answer is not in the OpenAPI document", ["P84"], call["t0"], call=call)

    def the_rest(self):
        for verdict in self.events["verdict"]:
            self.count(verdict["promises"])
            if not verdict["holds"]:
                self.breach(verdict["rule"], verdict["promises"], verdict["t"], detail=verdict["detail"])
        self.count(["P38"], len(self.calls))
        for stop in self.events["exit"]:
            self.wrong("a node stopped by itself", ["P38"], stop["t"], node=stop["node"], code=stop["code"])
        for promise in "P14", "P15", "P28", "P39", "P40", "P56", "P59", "P61", "P81", "P94", "P95", "P96", "P97", "P98", "P117", "P128", "P131", "P142":
            windows = [fault for fault in self.events["fault"] if promise in fault["promises"]]
            self.count([promise], len({id(call) for window in windows for call in self.during(window)}))
