"""Events and waiting for delivery, amid faults and repairs."""
import contextlib
import json
import shutil
import signal
import threading
import time
from typing import Iterator

from departments import Departments
from drill import ALARM, path
from orders import DATABASES, TRAY, Orders, key
from repairs import Repairs
from rig import MariaDb, Postgres, Process, clock, need, shell, together, wait_for
from ward import STRANGER

CHARTS = 300
ASIDE = 5  # seconds: the half that is promised, and time for an election


class Pharmacy(Repairs, Departments):
    @contextlib.contextmanager
    def away(self, server: Process, how: str, databases: list[str]) -> Iterator[None]:
        """Nothing that is sent meanwhile may be called delivered."""
        with self.fault(f"database: {how}", [server]):
            server.send(signal.SIGSTOP) if how == "freeze" else server.stop()
            if how == "power loss":
                server.disk.lose_power()
            try:
                time.sleep(0.1)  # a signal takes a moment to reach every thread
                with self.expect("away from orders", databases=databases):
                    yield
            finally:
                server.send(signal.SIGCONT) if how == "freeze" else server.start()

    def steps_aside(self, orders: Orders, name: str, e: str) -> None:
        need("a write", lambda: orders.write(e, {}, {name: 1}, []))
        waiter = threading.Thread(target=self.rig.ask, args=["node-1", path(e, "/lock"), "POST", json.dumps({"lease_ms": 10, "wait_ms": 60_000, "wait_for": [name]}), 60], daemon=True)
        waiter.start()
        time.sleep(0.2)
        self.verdict(wait_for(lambda: "token" in orders.lock(e, [], lease=10), ASIDE), "a lock that waits for a sick database held up another", "P115", "P12", detail=name)

    def plan_events(self) -> None:
        """Callers send events, wait for delivery and look into the databases, while those and the nodes fail and a shard splits."""
        orders = Orders(self, CHARTS)
        orders.start()
        time.sleep(5)
        outages = [(self.rig.postgres, "power loss", DATABASES[:3]), (self.rig.mariadb, "power loss", DATABASES[3:]), (orders.tray, "kill", [TRAY]),
                   self.random.choice([(self.rig.postgres, "freeze", DATABASES[:3]), (self.rig.mariadb, "freeze", DATABASES[3:]), (orders.tray, "freeze", [TRAY])])]
        self.random.shuffle(outages)
        for outage, fault in zip(outages, [lambda: self.stop_leader(signal.SIGKILL), self.split, lambda: time.sleep(4), lambda: self.depose(pause=False, cut=True)]):
            with self.away(*outage):
                fault()
                self.steps_aside(orders, self.random.choice(outage[2]), key(CHARTS + outages.index(outage)))
            time.sleep(3)
        self.shuffled(lambda: self.depose(pause=True, cut=True), lambda: self.kill_all(power=True))
        together(*(lambda name=name: self.verify(name) for name in DATABASES))

    def told(self, orders: Orders, name: str, e: str, version: int, **expected: object) -> None:
        answers = []
        right = wait_for(lambda: answers.append(orders.wait(e, version, name)) or expected.items() <= answers[-1].items(), 2 * ALARM)
        self.verdict(right, f"a wait did not say that an update is {expected['state']}", "P110", detail=[name, e, version, answers[-1]])

    def held_back(self, orders: Orders, name: str, e: str) -> None:
        """Such a lock times out, and one that does not wait for the database passes."""
        answer = need("an answer", lambda: (it := orders.lock(e, [name], lease=10)) and ("token" in it or it.get("code") == "LOCK_TIMEOUT") and it)
        self.verdict(answer.get("code") == "LOCK_TIMEOUT" and name in str(answer), "a lock was not held back by an update that its database lacks", "P111", "P112", detail=[name, e, answer])
        self.verdict(wait_for(lambda: "token" in orders.lock(e, [TRAY], lease=10), ALARM), "a parked or lost update held back a lock that waits for another database", "P12", detail=[name, e])

    def refused_event(self, orders: Orders, name: str, e: str) -> Iterator[None]:
        """The last event of an update is refused, and the update is given up."""
        self.sql(name, f"insert into refuse values ('refused-{name}.2')")
        _, bad, later = (need("a write", lambda: orders.write(e, parts, {name: 3}, [], write=write)) for parts, write in (({name: True}, ""), ({name: True}, f"refused-{name}"), ({}, "")))
        self.told(orders, name, e, later, state="parked", reason="REJECTED", parked_token=bad)
        self.held_back(orders, name, e)
        self.rig.note("given up", database=name, e=e, token=bad)
        self.order("database", "give-up", name, e, "--token", bad, "--reason", "a check", "--yes")
        yield
        self.told(orders, name, e, later, state="applied")
        self.told(orders, name, e, bad, state="given_up")
        self.held_back(orders, name, e)

    def changed_row(self, orders: Orders, name: str, e: str, keep: str) -> Iterator[None]:
        """Events wait behind a part whose row someone else has changed, and an operator decides."""
        write = lambda parts: need("a write", lambda: orders.write(e, parts, {name: 2}, []))
        self.told(orders, name, e, write({name: True}), state="applied")
        self.sql(name, f"update patients set wid = '{STRANGER}', n = 0 where entity = '{e}'")
        self.told(orders, name, e, write({}), state="applied")
        versions = [write(parts) for parts in ({name: True}, {}, {name: True}, {})]
        self.told(orders, name, e, versions[-1], state="parked", parked_token=versions[0])
        yield
        self.rig.note("decided", database=name, entities=[e], t=clock())
        self.rig.command("database", "reconcile", name, e, "--if-version", versions[-1], "--keep", keep)
        self.told(orders, name, e, write({}), state="applied")

    def plan_event_repairs(self) -> None:
        """Events are refused, given up, and parked behind changed rows. Then two servers return from a snapshot while events are queued."""
        rig = self.rig
        servers = together(lambda: Postgres(rig, "second-postgres", 7610, []), lambda: MariaDb(rig, "second-mariadb", 7611, []))
        self.servers = dict(zip(["pg", "my"], servers))
        orders, spare = Orders(self, CHARTS), map(key, range(CHARTS, 2 * CHARTS))
        orders.start()
        self.declare("parking", *DATABASES)
        refused = dict(zip(DATABASES, spare))
        self.around(lambda: self.stop_leader(signal.SIGKILL), *(self.refused_event(orders, name, e) for name, e in refused.items()),
                    *(self.changed_row(orders, name, next(spare), keep) for name in DATABASES if name.endswith("columns") for keep in ("row", "part")))
        for server in servers:
            self.back_up(server)
        time.sleep(4)
        with self.fault("two servers return from a snapshot", servers):
            def restore(server: Process) -> None:
                shutil.rmtree(f"{server.disk.path}/data")
                shell("mv", f"{server.disk.path}/backup", f"{server.disk.path}/data")
                server.start()

            def alarm(name: str) -> None:
                self.verdict(wait_for(lambda: self.state(name).get("restore_alarms"), ALARM), "a restored database raised no alarm", "P49", detail=name)
            for server in servers:
                server.stop()
            rig.note("servers stopped", t=clock())
            self.declare("restored", *DATABASES)
            together(*(lambda server=server: restore(server) for server in servers))
            together(*(lambda name=name: alarm(name) for name in DATABASES))
            time.sleep(3)
            commands = [self.begin("database", "resync", "--without-rewind", "--data-went-back", name, "--rate", 100) for name in DATABASES]
            time.sleep(3)
            self.cut_short(commands)
            for command in [self.begin("database", "resync", "--without-rewind", "--data-went-back", name) for name in DATABASES]:
                self.verdict(command.wait(150) == 5, "a resync did not end in agreement, or hid the loss", "P51", "P109", detail=[command.args[-1], command.returncode, command.stdout.read()[-500:]])

        def accept(name: str) -> None:
            self.held_back(orders, name, refused[name])
            self.declare("accepting", name)
            self.accept_losses(name)
            self.verdict(wait_for(lambda: "token" in orders.lock(refused[name], [name]), ALARM), "a loss that was accepted still held back a lock", "P112", detail=name)
            self.withdraw("restored", name)
            self.withdraw("parking", name)
        time.sleep(2)
        together(*(lambda name=name: accept(name) for name in DATABASES))
