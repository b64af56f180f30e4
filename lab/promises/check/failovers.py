"""Servers that lose what they have confirmed, and get it back by a rewind. The ledger's callers write those very databases, and no loss is excused."""
import contextlib
import random
import shutil
import signal
import time
from typing import Iterator

import model
from connections import Connections, Standby
from drill import ALARM, Drill, increment
from repairs import Repairs
from rig import clock, need, together, wait_for
from tables import Clerks, Tables
from ward import CALLERS, key

HEAL = 60  # seconds from a server's return until it has every update again
NOTICE = 8  # seconds, in which the nodes read the timeline four times


class Porters(Clerks):
    """They also take pulses, which are tied to nothing, and remember the order of their moves."""

    def __init__(self, plan: Drill, databases: list[str], *promises: str) -> None:
        super().__init__(plan, databases, *promises)
        self.moves: list[list[str]] = [[] for _ in range(CALLERS)]

    def anything(self, e: str, dice: random.Random) -> None:
        if e in self.stays[self.clerk(e)] and dice.random() < 0.4:
            super().patch(e, self.databases, f"pulse-{dice.getrandbits(48)}")
        else:
            super().anything(e, dice)

    def patch(self, e: str, targets: list[str], write: str, **stay: object) -> int | None:
        moves = stay != self.stays[self.clerk(e)].get(e)
        if (version := super().patch(e, targets, write, admitted=True, **stay)) and moves:
            self.moves[self.clerk(e)].append(write)
        return version

    def check_order(self, *promises: str) -> None:
        """Each porter's moves were committed one after the other, whatever their shards."""
        for name in self.databases:
            places = {row["part"][0]: at for at, row in enumerate(self.plan.server(name).history(name)) if row["part"] and row["e"].startswith(key(""))}
            for moves in self.moves:
                got = [write for write in moves if write in places]  # the judge finds those that are missing
                odd = [pair for pair in zip(got, got[1:]) if places[pair[0]] > places[pair[1]]]
                self.plan.verdict(got and not odd, "tied updates took effect in another order than that of their commits", *promises, detail=[name, len(got), odd])


class FailOvers(Repairs, Connections, Tables):
    def porters(self, databases: list[str], *promises: str) -> Porters:
        together(*(lambda name=name: self.tie(name, tying_fields=["bed", "mother", "admitted"]) for name in databases))
        (ward := Porters(self, databases, *promises)).start()
        return ward

    def standby(self, name: str) -> Standby:
        standby = Standby(self.rig, name)
        need("the standby follows", lambda: self.rig.postgres.sql("postgres", "select sync_state from pg_stat_replication") == "async")
        return standby

    def audited(self, databases: list[str]) -> dict[str, int]:
        return {name: int(self.sql(name, "select count(*) from audit")) for name in databases}

    @contextlib.contextmanager
    def falling_behind(self, standby: Standby, databases: list[str]) -> Iterator[None]:
        """The standby hears nothing of what the primary confirms meanwhile, and then takes its place."""
        standby.stop()
        had, since = self.audited(databases), clock()
        yield
        need("the primary confirms what its standby lacks", lambda: all(count > had[name] + 5 for name, count in self.audited(databases).items()), 20)
        self.rig.say(f"the standby lacks at least {sum(self.audited(databases).values()) - sum(had.values())} writes of {clock() - since:.0f} s")
        self.declare("parking", *databases)
        for name in databases:
            self.rig.note("restored", database=name, since=0, t=clock())
        self.fail_over(standby)

    def rewinds(self, databases: list[str]) -> dict[str, dict]:
        return {each["name"]: each["rewind"] or {} for each in need("a status", self.rig.status)["databases"] if each["name"] in databases}

    def healed(self, databases: list[str], since: float, *promises: str) -> None:
        """By a rewind that began after `since`, and within a minute from now. Then nothing is queued that is older than this call."""
        def lacking() -> list:
            states = [each for each in need("a status", self.rig.status)["databases"] if each["name"] in databases]
            return [[each[field] for field in ("name", "state", "oldest_ms", "parked", "rewind")] for each in states
                    if not (rewind := each["rewind"]) or rewind["state"] != "complete" or not rewind["updates"] or rewind["began_ms"] / 1000 < since + self.rig.wall
                    or each["oldest_ms"] / 1000 > clock() - start - 2 or each["parked"] or each["restore_alarms"] or each["has_losses"]]
        start = clock()
        self.verdict(wait_for(lambda: not lacking(), HEAL), "a database did not get back within a minute what it had lost", *promises, detail=lacking())
        self.rig.say(f"healed after {clock() - start:.0f} s")
        self.withdraw("restored", *databases)
        self.withdraw("parking", *databases)

    def new_disk(self) -> None:
        """Its node has kept nothing of what was confirmed until now."""
        time.sleep(3)
        (node := self.leader()[0]).stop()
        self.replace_disk(node, old=False)
        node.start()
        self.listening(node)

    def plan_failover(self) -> None:
        """PostgreSQL fails over to an asynchronous standby three times: beside a leader's death, a split, and a node that has kept nothing. No operator helps."""
        rig, tied = self.rig, ["pg_ward_columns", "pg_ward_procedures"]
        ward, databases = self.porters(tied, "P145", "P146"), model.POSTGRES + tied
        troubles = [(lambda: time.sleep(3), lambda: self.stop_leader(signal.SIGKILL)), (lambda: self.restart(self.leader()[0], signal.SIGKILL), self.split),
                    (self.new_disk, lambda: None)]
        for number, (before, after) in enumerate(self.random.sample(troubles, len(troubles))):
            standby = self.standby(f"standby-{number}")
            said = rig.command("database", "check", "pg_parts").stdout
            self.verdict("standby" in said and "spare" in said, "database check did not warn of an asynchronous standby", "P153", detail=said)
            with self.fault("fail-over to an asynchronous standby", [rig.postgres], "P146"):
                with self.falling_behind(standby, databases):
                    since = clock()
                    before()
                    for name in databases:
                        self.verdict((kept := self.state(name).get("kept_ms", 0)) > 1000 * (clock() - since), "status showed less as kept than one node holds", "P151", detail=[name, kept])
                together(after, lambda: self.healed(databases, since, "P146", "P151"))
                self.settle()
        ward.check_order("P144", "P148")

    def stays_lost(self, databases: list[str], earlier: dict[str, dict]) -> None:
        time.sleep(NOTICE)
        for name, rewind in self.rewinds(databases).items():
            self.verdict(rewind == earlier[name] or not rewind["updates"], "a database was rewound unasked", "P147", detail=[name, rewind])

    def fence_goes_back(self, name: str) -> Iterator[None]:
        """The data stays, so an update that is sent again runs twice. The fail-over that follows proves nothing about it."""
        entities, saved = [f"fenced/{number}" for number in range(20)], []
        write = lambda: saved.extend([e, self.save(e, increment(name, id="ours"))] for e in entities)
        restore = lambda table: self.sql(name, f"begin; delete from fencepost_fence; insert into fencepost_fence select * from {table}; commit")
        self.add(name)
        for table in "earlier", "latest":
            write()
            self.emptied(name)
            self.sql(name, f"create table {table} as select * from fencepost_fence")
        self.declare("parking", name)
        self.declare("restored", name)
        restore("earlier")
        self.verdict(wait_for(lambda: self.state(name).get("restore_alarms"), ALARM), "a restored database raised no alarm", "P49", detail=name)
        write()
        self.stays_lost([name], {name: {}})
        yield
        self.stays_lost([name], {name: {}})
        restore("latest")
        self.order("database", "retry", name)
        self.emptied(name)
        self.verify(name)
        got = sorted([row["e"], row["token"]] for row in self.server(name).history(name))
        self.verdict(got == sorted(saved), "a fence that alone went back had updates run twice, or not at all", "P147", "P3", detail=[len(saved), len(got)])
        self.withdraw("restored", name)
        self.withdraw("parking", name)

    def plan_rewind(self) -> None:
        """A fence alone goes back. PostgreSQL is paused and recovered to an earlier time, and MariaDB returns from a snapshot. Rewinds are killed, and meet an election and a split."""
        rig, tied = self.rig, ["pg_ward_columns", "my_ward_procedures"]
        ward, databases, paused = self.porters(tied, "P145", "P150"), model.REAL + tied, model.POSTGRES + tied
        next(fence := self.fence_goes_back("pg_fenced_statements"))
        standby, earlier = self.standby("recovered"), self.rewinds(databases)
        with self.fault("two servers are restored on purpose", [rig.postgres, rig.mariadb], "P150"):
            self.back_up(rig.mariadb)
            with self.falling_behind(standby, databases):
                time.sleep(4)
                together(*(lambda name=name: self.order("database", "pause", name) for name in paused))
            with self.outage(rig.mariadb, "kill"):
                shutil.rmtree(f"{rig.mariadb.disk.path}/data")
                shutil.move(f"{rig.mariadb.disk.path}/backup", f"{rig.mariadb.disk.path}/data")
            self.order("database", "resume", "pg_statements")
            together(lambda: next(fence, None), lambda: self.stays_lost(databases, earlier))
            for name in "pg_statements", *model.MARIADB:
                self.verdict(self.state(name).get("restore_alarms"), "a restored database raised no alarm", "P49", "P147", detail=name)
            for name, done in zip(databases, together(*(lambda name=name: rig.command("database", "rewind", name) for name in databases))):
                self.verdict("would send" in done.stdout, "the command did not list what a rewind would send", "P149", detail=[name, done.returncode, (done.stdout + done.stderr)[-300:]])
            self.stays_lost(databases, earlier)
            since, commands = clock(), [self.begin("database", "rewind", name, "--data-went-back") for name in databases]
            begun = lambda: [name for name, rewind in self.rewinds(databases).items() if rewind.get("began_ms", 0) / 1000 > since + rig.wall]
            need("the first rewind begins", begun, 30)
            self.stop_leader(signal.SIGKILL)
            need("all rewinds have begun", lambda: len(begun()) == len(databases), 30)
            for command in commands[::2]:
                command.kill()
            self.split()
            for command in commands[1::2]:
                self.verdict(command.wait(HEAL) == 0, "a rewind that lacked nothing did not exit 0", "P149", detail=[command.args[-2], command.returncode, command.stdout.read()[-500:]])
            together(*(lambda name=name: self.order("database", "resume", name) for name in paused))
            self.healed(databases, since, "P149", "P150")
        ward.check_order("P144", "P150")
