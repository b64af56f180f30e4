"""Three nodes and some real databases under a load of parts, deletions, events and waits, and a checker of all that was answered and delivered.

Every update has a number of its own, which is in its parts and events. An entity has one caller at a time, so its parts are known exactly."""
import collections
from dataclasses import dataclass
from typing import Callable

from lib.bk_restore import *
from lib.earlier import earlier_jars

# There are also `ready` on PostgreSQL and `mmapped` on MariaDB. Four cores can bear three databases.
DATABASES = tuple(os.environ.get("DATABASES", "mapped own mready").split())
ON_POSTGRES = "ready", "mapped", "own"
ON_MARIADB = tuple(name for name in DATABASES if name not in ON_POSTGRES)
BEGAN = time.time()
PATIENTS = "create table patients (id varchar(80) primary key, u bigint, note text, bad int, constraint sound check (bad = 0));"
LEDGER = "create table ledger (seq serial, entity varchar(80), token bigint, place int, u bigint, found bigint, bad int, constraint fit check (bad = 0)); create index by_entity on ledger (entity);"
ROUTINES = """create procedure set_row(e text, n bigint, t text, b int) language sql as
  $$ insert into patients values (e, n, t, b) on conflict (id) do update set u = n, note = t, bad = b $$;
create procedure put_row(e text, k bigint, n bigint, t text, b int) language sql as
  $$ insert into patients values (e, n, t, b) on conflict (id) do update set u = n, note = t, bad = b;
     insert into ledger (entity, token, place, u, found, bad) values (e, k, -1, n, n, 0) $$;"""
ROWS = {"ready": "select entity, value->>'u', value->>'note' from fencepost_parts where value is not null",
        "mready": "select entity, json_value(value, '$.u'), json_value(value, '$.note') from fencepost_parts where value is not null"}
FOUND = {"ready": "select cast(value->>'u' as bigint) from fencepost_parts where entity = :entity",
         "mready": "select json_value(value, '$.u') from fencepost_parts where entity = :entity"}


def say(text: str) -> None:
    print(f"{time.time() - BEGAN:6.1f} {text}", flush=True)


def options_of(name: str) -> dict:
    found = FOUND.get(name, "select u from patients where id = :entity")
    options = {"user": "postgres" if name in ON_POSTGRES else "fp", "connections": 4,
               "events": {"order": f"insert into ledger (entity, token, place, u, found, bad) values (:entity, :token, :index, :value.u, ({found}), :value.bad)"}}
    if name.endswith("mapped"):
        options["columns"] = {"table": "patients", "key_column": "id", "fields": {it: it for it in ("u", "note", "bad")}}
    if name == "own":
        options["statements"] = {"write": "call put_row(:entity, :token, :value.u, :value.note, :value.bad)", "delete": "delete from patients where id = :entity",
                                 "restore": "call set_row(:entity, :value.u, :value.note, :value.bad)",
                                 "read": "select json_build_object('u', u, 'note', note, 'bad', bad) from patients where id = :entity",
                                 "keys": "select id from patients where id > :after order by id limit :limit"}
    return options


@dataclass
class Update:
    key: str
    u: int
    parts: dict[str, dict | None]
    events: dict[str, int]
    outcome: str = "unknown"
    token: int = 0
    at: float = 0

    def places(self, name: str) -> list[int]:
        """Its rows in that database's ledger."""
        return [-1] * bool(name == "own" and self.parts.get(name)) + list(range(self.events.get(name, 0)))


class Reader:
    """A session that stays open."""

    def __init__(self, command: list[str]) -> None:
        self.command, self.process, self.guard = command, None, threading.Lock()

    def numbers(self, query: str) -> set[int] | None:
        with self.guard:
            self.process = self.process or subprocess.Popen(self.command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
            found = set()
            try:
                self.process.stdin.write(f"{query}; select 'end';\n".encode())
                for line in iter(self.process.stdout.readline, b""):
                    if line.strip() == b"end":
                        return found
                    found.add(int(line))
            except (OSError, ValueError):
                pass
            self.process.kill(), self.process.wait()
            self.process = None
            return None


class Ward(Hospital):
    def __init__(self, pg: Pg, maria: Maria, earlier: str = "", **more: object) -> None:
        super().__init__(**more)
        self.pg, self.maria, self.earlier, self.upgraded_at = pg, maria, earlier, 0.0
        self.old = {"node-1", "node-2", "node-3"} if earlier else set()
        for name in DATABASES:
            self.server(name).must(f"create database {name}")
            self.sql(name, PATIENTS + LEDGER + (ROUTINES if name == "own" else ""))
        for shim in "hang", "slow_sync":
            subprocess.run(["gcc", "-shared", "-fPIC", "-o", f"{self.dir}/{shim}.so", f"{LIB}/{shim}.c", "-ldl"], check=True)
        for number in 1, 2, 3:
            self.small_disk(f"node-{number}", 2000), self.delay_syncs(f"node-{number}", 0)
        self.nodes = [self.configure(number) for number in (1, 2, 3)]

    def server(self, name: str) -> Pg | Maria:
        return self.pg if name in ON_POSTGRES else self.maria

    def sql(self, name: str, text: str) -> list[list[str]]:
        return [re.split(r"[|\t]", line) for line in self.server(name).must(text, name).splitlines()]

    def delay_syncs(self, node: str, micros: int) -> None:
        file = os.open(f"{self.dir}/{node}.delay", os.O_WRONLY | os.O_CREAT)
        os.write(file, micros.to_bytes(8, sys.byteorder)), os.close(file)

    def program(self, is_old: bool) -> list[str]:
        return ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{earlier_jars(self.earlier)}/*", "io.fencepost.cli.Main"] if is_old else ["./fencepost"]

    def launch(self, *names: str) -> None:
        for name in names:
            variables = {"FENCEPOST_JAVA_OPTS": "-Xmx768m -XX:TieredStopAtLevel=1", "LD_PRELOAD": f"{self.dir}/hang.so:{self.dir}/slow_sync.so",
                         "HANG": f"{self.dir}/{name}.hang", "SYNC_DELAY": f"{self.dir}/{name}.delay"}
            with open(f"{self.dir}/{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(["nice", "-n", "4", *self.program(name in self.old), "node", "--config", f"{self.dir}/{name}.json"],
                                                        stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=os.environ | variables)

    def do(self, *args: object, ok: tuple[int, ...] | None = (0,), quiet: bool = False) -> subprocess.CompletedProcess:
        """An operator's command, of the earlier version for as long as all nodes are."""
        done = subprocess.run([*self.program(len(self.old) == 3), *map(str, args)], capture_output=True, text=True, stdin=subprocess.DEVNULL,
                              env=os.environ | {"FENCEPOST_ENDPOINTS": self.endpoints()}, timeout=150)
        words = " ".join((done.stdout + done.stderr).split())
        if not quiet or done.returncode:
            say(f"{' '.join(map(str, args))[:70]} -> {done.returncode}: {words[:100] if done.returncode in (0, 5) else words[:900]}")
        need(ok is None or done.returncode in ok, f"{args[:3]} exited {done.returncode}: {words[-900:]}")
        return done

    def lines(self, *args: object) -> list[dict]:
        return [json.loads(line) for line in self.do(*args, "--json", quiet=True, ok=(0, 3, 4, 5)).stdout.splitlines() if line.startswith("{")]

    def begin(self) -> None:
        self.start(*self.nodes)
        args = []
        for name in DATABASES:
            with open(f"{self.dir}/{name}.options.json", "w") as file:
                json.dump(options_of(name), file)
            args += [f"--databases={name}={self.server(name).url.rsplit('/', 1)[0]}/{name}", f"--options={name}={file.name}"]
        self.do("init", "--nodes", self.endpoints(), "--shards", 3, *args), self.settle()

    def roll(self, **settings: int) -> None:
        """Restarts the nodes one at a time."""
        self.settings.update(settings)
        for number, name in enumerate(self.nodes, 1):
            self.configure(number), self.stop(name), self.start(name), self.settle(node=name)

    def upgrade(self) -> None:
        self.stop(*self.nodes), self.old.clear()
        self.upgraded_at = round(time.time() - BEGAN, 1)
        self.start(*self.nodes), self.settle()

    def await_words(self, words: str, node: str | None = None, seconds: int = 60) -> None:
        def found() -> list[str]:
            status = self.status(node) or {}
            return [it for it in status.get("alarms", []) + status.get("warnings", []) if re.search(words, it)]
        said = within(seconds, found)
        need(said, f"status never said {words!r}, but {alarms(self)}")
        say(said[0][:160])


def for_each(action: Callable[[str], object], names: tuple[str, ...] = DATABASES) -> list:
    with ThreadPoolExecutor(5) as pool:
        return list(pool.map(action, names))


class Load:
    def __init__(self, ward: Ward, callers: int = 10, keys: int = 100) -> None:
        self.ward, self.keys, self.numbers = ward, keys, iter(range(1, 1 << 60))
        self.guards = {f"patient/{i}": threading.Lock() for i in range(5000)}
        self.updates: dict[str, list[Update]] = collections.defaultdict(list)
        self.readers = {name: Reader(ward.server(name).client(name)) for name in DATABASES}
        self.faults: dict[str, list[str]] = collections.defaultdict(list)
        self.losses: dict[tuple[str, str], list[dict]] = collections.defaultdict(list)
        self.lacked: list[tuple[str, Update, float]] = []
        self.counts, self.padding, self.bad_left, self.breaches = collections.Counter(), 4, {}, []
        self.epoch = 0  # It is odd while a server is being set back.
        self.running, self.busy = True, set()
        for number in range(callers):
            threading.Thread(target=self.loop, args=(number,), daemon=True).start()

    def fault(self, kind: str, text: str) -> None:
        self.faults[kind].append(f"at {time.time() - BEGAN:.1f}: {text}")

    def loop(self, number: int) -> None:
        while True:
            time.sleep(0.07)
            key = f"patient/{int(random.random() ** 3 * min(5000, self.keys + (time.time() - BEGAN)))}"
            self.busy.add(number)
            if self.running and self.guards[key].acquire(blocking=False):
                try:
                    random.choice([self.patch, self.patch, self.commit, self.commit, self.read])(key, number % 2 == 0)
                except Exception as error:  # pylint: disable=broad-except
                    self.fault("malformed answer", repr(error))
                self.guards[key].release()
            self.busy.discard(number)

    def badness(self, name: str) -> int:
        """1 makes the database reject the update."""
        if self.bad_left.get(name, 0) <= 0 or random.random() < 0.7:
            return 0
        self.bad_left[name] -= 1
        return 1

    def draw(self, key: str) -> tuple[Update, dict]:
        update = Update(key, next(self.numbers), {}, {}, at=round(time.time() - BEGAN, 1))
        events = []
        for name in random.sample(DATABASES, random.randint(1, 3)):
            kind = random.random()
            if kind < 0.7:
                update.parts[name] = None if random.random() < 0.1 else {"u": update.u, "note": os.urandom(self.padding).hex(), "bad": self.badness(name)}
            if kind > 0.3:
                update.events[name] = random.randint(1, 2)
                events += [{"database": name, "type": "order", "value": {"u": update.u, "bad": self.badness(name)}}] * update.events[name]
        return update, {"events": events} if events else {}

    def send(self, update: Update, method: str, verb: str, body: dict, waits: bool, headers: dict | None = None) -> None:
        self.updates[update.key].append(update)
        if waits:
            body |= {"wait_for": list(update.parts | update.events), "wait_ms": 500}
        is_open, deadline = False, time.time() + 40
        while time.time() < deadline:
            epoch = self.epoch
            code, said = self.ward.entity(method, update.key, verb, body, headers=headers)
            self.counts[f"write {said.get('code', code)}"] += 1
            if code == 200:
                update.outcome, update.token = "saved", said["version"]
                return self.judge_wait(update, said, epoch)
            if code in (409, 412) or said.get("code") == "BACKLOG_FULL" or (said.get("outcome") == "refused" and not is_open):
                update.outcome = "refused"
                return None
            is_open = True
            deadline = deadline if self.running else min(deadline, time.time() + 1)
            time.sleep(0.3)
        return None

    def patch(self, key: str, waits: bool) -> None:
        update, body = self.draw(key)
        update.parts = {name: value or {"u": update.u, "note": "x", "bad": 0} for name, value in update.parts.items()}
        if update.parts:
            body["parts"] = {name: [{"op": "add", "path": f"/{field}", "value": it} for field, it in value.items()] for name, value in update.parts.items()}
        self.send(update, "PATCH", "", body, waits, {"Idempotency-Key": f"u{update.u}"})

    def commit(self, key: str, waits: bool) -> None:
        name, epoch = random.choice(DATABASES), self.epoch
        waits_first = waits and random.random() < 0.5
        code, grant = self.ward.entity("POST", key, "/lock", {"wait_ms": 600, "lease_ms": 1000} | ({"wait_for": [name]} if waits_first else {}))
        if code != 200:
            return
        self.judge_record(key, grant)
        if waits_first and (held := self.held(name, key, epoch)) is not None:
            self.counts["locks that waited"] += 1
            self.lacked += [(name, it, time.time()) for it in self.saved(key) if it.places(name) and it.u not in held]
        if grant["token"] <= max((it.token for it in self.updates[key]), default=0):
            self.fault("a token went back", f"{key} {grant['token']}")
        update, body = self.draw(key)
        update.token = grant["token"]
        self.send(update, "POST", "/commit", body | {"token": update.token} | ({"parts": update.parts} if update.parts else {}), waits and not waits_first)

    def read(self, key: str, waits: bool = False) -> bool:
        code, said = self.ward.entity("GET", key, "?allow_unknown_parts=true" if waits else "")
        if code in (200, 404):
            self.judge_record(key, said)
        if waits and self.saved(key):
            self.ask(random.choice(self.saved(key)[-8:]))
        return code in (200, 404)

    def ask(self, update: Update) -> None:
        epoch = self.epoch
        code, said = self.ward.entity("POST", update.key, "/await", {"version": update.token, "wait_for": list(update.parts | update.events), "wait_ms": 0})
        self.counts[f"await {said.get('code', code)}"] += 1
        self.judge_wait(update, said, epoch)

    def saved(self, key: str) -> list[Update]:
        return [it for it in self.updates[key] if it.outcome == "saved"]

    def held(self, name: str, key: str, epoch: int, condition: str = "true") -> set[int] | None:
        found = self.readers[name].numbers(f"select distinct u from ledger where entity = '{key}' and {condition}")
        return found if epoch == self.epoch and epoch % 2 == 0 and not self.ward.old else None

    def judge_wait(self, update: Update, said: dict, epoch: int) -> None:
        for delivery in said.get("deliveries", []):
            name, state = delivery["database"], delivery["state"]
            self.counts[state] += 1
            if state in ("applied", "lost", "given_up") and update.places(name) and (held := self.held(name, update.key, epoch, f"u = {update.u}")) is not None:
                if bool(held) != (state == "applied"):
                    self.fault(f"a wait wrongly said {state}", f"{name} {self.story(name, update)}")

    def possible(self, key: str, name: str) -> list[dict | None]:
        values = []
        for update in reversed(self.updates[key]):
            if name in update.parts and update.outcome != "refused":
                values.append(update.parts[name])
                if update.outcome == "saved":
                    return values
        return values + [None]

    def judge_record(self, key: str, record: dict) -> None:
        for name in set(DATABASES) - set(record.get("unknown_parts", [])):
            if (part := record.get("parts", {}).get(name)) not in self.possible(key, name):
                self.fault("a wrong part was answered", f"{name} {key} version {record.get('version')}: {str(part)[:80]}, not {str(self.possible(key, name))[:160]}")

    def note_losses(self, name: str, accept: bool = True) -> None:
        at = time.time() if accept else float("inf")
        lines = self.ward.lines("database", "lost", name, *(["--accept", "--yes"] if accept else []))
        for line in lines:
            self.losses[name, line["entity"]].append(line | {"accepted": at})
        if lines:
            say(f"lost in {name}: {dict(collections.Counter(it['cause'] + '?' * it.get('unsure', 0) for it in lines))}")

    def listed(self, name: str, update: Update) -> list[dict]:
        return [it for it in self.losses[name, update.key] if it["after"] < update.token <= it["through"]]

    def story(self, name: str, update: Update) -> str:
        chain = [it for it in self.updates[update.key] if name in it.parts | it.events and (it.outcome != "refused" or it is update)]
        place = chain.index(update)
        steps = [f"{'*' * (it is update)}u{it.u}@{it.at}/{it.token}{'P' if it.parts.get(name) else 'D' * (name in it.parts)}{'E' * it.events.get(name, 0)}{'?' * (it.outcome == 'unknown')}"
                 for it in chain[max(0, place - 4):place + 4]]
        return f"{update.key} {' '.join(steps)} {[(it['cause'], it['after'], it['through'], it.get('unsure')) for it in self.losses[name, update.key]]}"

    def judge_database(self, name: str) -> None:
        rows = {row[0]: {"u": int(row[1]), "note": row[2]} for row in self.ward.sql(name, ROWS.get(name, "select id, u, note from patients"))}
        ledger, last = collections.defaultdict(list), {}
        for key, *numbers in self.ward.sql(name, "select entity, token, place, u, coalesce(found, 0) from ledger order by seq"):
            token, place, u, found = map(int, numbers)
            ledger[u].append((token, place, found))
            if (token, place) <= last.get(key, (0, 0)):
                self.fault("out of order", f"{name} {key} {token}")
            last[key] = token, place
        for key, updates in self.updates.items():
            states = [None]
            for update in (it for it in updates if name in it.parts | it.events):
                got, listed = ledger[update.u], self.listed(name, update)
                before = states
                if name in update.parts and update.outcome != "refused":
                    is_sure = got or (update.outcome == "saved" and not any(it["cause"] in ("given_up", "passed_over") for it in listed))
                    states = [update.parts[name]] + ([] if is_sure else states)
                # A deletion's events run before it. Earlier versions ran them after it.
                findable = states if update.parts.get(name, {}) is not None else before + states * (update.at <= self.ward.upgraded_at)
                for kind, is_so in (("a refused update arrived", got and update.outcome == "refused"),
                                    ("an update arrived twice or in part", got and [it[1] for it in got] != update.places(name)),
                                    ("an update is lost and not listed", update.outcome == "saved" and update.places(name) and not got and not listed),
                                    ("an update that arrived is listed as lost", got and any(not it.get("unsure") and it["cause"] != "passed_over" for it in listed)),
                                    ("an event found a wrong row", any(it[2] not in [state["u"] if state else 0 for state in findable] for it in got) and (name, key) not in self.decided)):
                    if is_so and (kind, name, update.u) not in self.told:
                        self.told.add((kind, name, update.u))
                        self.fault(kind, f"{name} {self.story(name, update)} got {got}")
            if updates and rows.get(key) not in [state and {"u": state["u"], "note": state["note"]} for state in states]:
                self.fault("a wrong row", f"{name} {key}: {str(rows.get(key))[:80]}, not {str(states)[:160]}")

    told: set[tuple[str, str, int]] = set()
    decided: set[tuple[str, str]] = set()  # Their events may find the row as it was.

    def rest(self) -> None:
        self.running = False
        time.sleep(0.1), eventually("the callers rest", lambda: not self.busy, 60)

    def judge(self, title: str) -> None:
        time.sleep(2), self.rest()
        for name in DATABASES:
            if not within(20, lambda: (lag := self.ward.lag(name)).get("complete") and lag["pending"] == 0):
                self.fault("a queue stays", f"{name} {self.ward.lag(name)}"[:1500])
        for name, done in zip(DATABASES, for_each(lambda it: self.ward.do("database", "verify", it, ok=None, quiet=True))):
            if done.returncode:
                self.fault("verify fails", f"{name}: {done.returncode}")
                self.note_losses(name)
        for name in DATABASES:
            self.judge_database(name)
        for name, update, at in self.lacked:
            if not any(it["accepted"] < at for it in self.listed(name, update)):
                self.fault("a lock passed a missing update", f"{name} at {at - BEGAN:.1f} {self.story(name, update)}")
        saved = [it for key in self.updates for it in self.saved(key)]
        struck = [it for it in saved if any(self.listed(name, it) for name in it.events)]
        with ThreadPoolExecutor(24) as pool:
            if not all(list(pool.map(self.read, list(self.updates)))):
                self.fault("a read fails", "afterwards")
            list(pool.map(self.ask, random.sample(saved, min(500, len(saved))) + random.sample(struck, min(1000, len(struck)))))
        say(f"=== {title}: {len(saved)} saved; {dict(self.counts)}; alarms {alarms(self.ward)}")
        for kind, texts in self.faults.items():
            print(f"FAULT {kind}, {len(texts)} times:", *texts[:6], sep="\n    ", flush=True)
            self.breaches.append(f"{title}: {kind}")
        self.faults.clear(), self.lacked.clear(), self.counts.clear()
        self.running = True
