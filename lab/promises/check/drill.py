"""What the plans that play an operator have in common."""
import json
import os
import subprocess
import time
from urllib.parse import quote

from plans import REPLACE, SERVE, Plan
from rig import Node, Store, clock, need, wait_for

ALARM = 15  # seconds until status must raise an alarm, or take it back


def path(key, verb=""):
    return f"/v1/entities/{quote(key, safe='')}{verb}"


def increment(*databases, **fields):
    steps = [{"op": "increment", "path": "/n", "value": 1}, *({"op": "add", "path": f"/{name}", "value": value} for name, value in fields.items())]
    return json.dumps({"parts": dict.fromkeys(databases, steps)})


class Drill(Plan):
    def running(self):
        return [node for node in self.everyone() if node.wanted]

    def insist(self, target, method="GET", body=None, nodes=None, good=(200,)):
        """Asks until it is answered. A patch takes effect once."""
        headers = {"Idempotency-Key": os.urandom(8).hex()} if method == "PATCH" else {}
        ask = lambda: (answer := self.rig.ask(self.random.choice(nodes or self.running()).name, target, method, body, headers=headers))[0] in good and [answer[1]]
        return need(f"{method} {target}", ask, 45)[0]

    def read(self, key, nodes=None):
        record = self.insist(path(key), nodes=nodes, good=(200, 404))
        return record.get("version", 0), record.get("parts", {})

    def save(self, key, body, nodes=None):
        return self.insist(path(key), "PATCH", body, nodes)["version"]

    def order(self, *words):
        """A command that is safe to repeat, and must pass in the end."""
        tries = []
        wait_for(lambda: tries.append(self.rig.command(*words)) or tries[-1].returncode == 0, 45)
        return tries[-1] if tries[-1].returncode == 0 else self.rig.command(*words, check=True)

    def begin(self, *words):
        """A command in the background."""
        return subprocess.Popen([*self.rig.setup["cli"], *map(str, words)], env={**os.environ, "FENCEPOST_ENDPOINTS": self.rig.endpoints()},
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def refused(self, what, promise, *words, saying=""):
        done = self.rig.command(*words)
        said = done.stdout + done.stderr
        self.verdict(done.returncode == 1 and said.strip() and saying in said, f"not refused with its reason: {what}", promise, detail=[done.returncode, said])
        return said

    def declare(self, kind, *databases):
        for name in databases:
            self.rig.note(kind, database=name, t=clock())
        self.rig.importing.update(databases if kind == "importing" else ())

    def withdraw(self, kind, *databases):
        """The cause of what was declared is gone. So must its signs be, and they may not return."""
        sign = {"parking": "parked", "restored": "restore_alarms"}.get(kind)
        for name in databases:
            if sign:
                gone = wait_for(lambda: (state := self.state(name)) and not state[sign], ALARM)
                self.verdict(gone, "an alarm or a parked chain outlasted its cause", "P47", detail=[name, self.state(name)])
            self.rig.note("withdrawn", what=kind, database=name, t=clock() + (0 if sign else SERVE))  # a shard hears of an import's end once it serves
        self.rig.importing.difference_update(databases if kind == "importing" else ())

    def state(self, database):
        return next((each for each in self.rig.status().get("databases", []) if each["name"] == database), {})

    def alarms(self):
        return " ".join(self.rig.ask(self.running()[0].name, "/v1/status")[1].get("alarms", []))

    def parked(self, database, *flags):
        return [json.loads(line) for line in self.order("database", "parked", database, "--json", *flags).stdout.splitlines()]

    def emptied(self, *databases):
        for name in databases:
            need(f"{name} has all its updates", lambda: self.state(name).get("pending") == 0, 60)

    def server(self, database):
        return self.rig.postgres if database.startswith("pg_") else self.rig.mariadb

    def sql(self, database, text):
        return self.server(database).sql(database, text)

    def describe(self, database, **options):
        """The words that name a database to `add`, `set` and `check`."""
        with open(f"{self.rig.work}/{database}.json", "w") as file:
            json.dump({**self.server(database).spec(database), **options}, file)
        return database, self.server(database).url + database, "--options", file.name

    def add(self, *databases):
        for name in databases:
            self.server(name).create(name)
            self.order("database", "add", *self.describe(name))
            if name.endswith("parts"):
                self.server(name).audit_parts(name)

    def add_store(self, name):
        (store := Store(self.rig, name, 7510)).start()
        self.order("database", "add", name, store.address)
        return store

    def stay_balanced(self):
        self.verdict(wait_for(self.balanced, 2 * REPLACE), "did not become balanced", "P57", detail=self.trouble())

    def losses(self, database: str, *flags: str) -> list[dict]:
        tries = []
        wait_for(lambda: tries.append(self.rig.command("database", "lost", database, "--json", *flags)) or tries[-1].returncode != 1, 45)
        return [json.loads(line) for done in tries for line in done.stdout.splitlines()] if flags else list(map(json.loads, tries[-1].stdout.splitlines()))

    def accept_losses(self, database: str) -> None:
        """Until then no comparison may pass. The judge holds the list against what the database lacks."""
        code = self.rig.command("database", "verify", database).returncode
        self.verdict(code == 5, "verify did not say that updates were lost", "P87", detail=[database, code])
        self.rig.note("lost", database=database, lines=(lines := self.losses(database)))
        self.verdict(self.losses(database, "--accept", "--yes") == lines and not self.losses(database), "accepting did not print the list, or did not clear it", "P87", detail=database)
        self.verify(database)

    def listening(self, *nodes: Node) -> None:
        need("the nodes listen", lambda: all(self.rig.ask(node.name, "/healthz")[0] == 200 for node in nodes))

    def interrogate(self, nodes: list[Node], others: list[Node]) -> None:
        """Gives nodes that must not answer the time for an election, and asks them all the while."""
        for node in nodes:
            self.aim(node, others, self.rig.keys["race"], 5, after=1)
        time.sleep(7.5)

    def restart(self, node, number, reboot=False):
        node.stop(number)
        node.forget() if reboot else self.may_reboot(node)
        node.start()
        self.listening(node)
        time.sleep(1)
