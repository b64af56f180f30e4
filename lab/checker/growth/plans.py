"""The plans without random faults, and the local run of any plan."""

import itertools
import random
import shlex
import signal
import subprocess
import time
from contextlib import contextmanager

from ..observe import history_command
from . import rules
from .clients import probe
from .machine import Machine
from .operate import Operator, Stuck
from .session import Session
from .storm import Storm

WARM_UP_S = 10
ELECTION_S = 10
SERVE_S = 10


def calm(operator, seed):
    """Every orderly change, with no fault. Nothing may fail."""
    draw = random.Random(seed)
    with operator.noted("promised", {"while": "while nodes were added"}):
        operator.add([operator.start_spare() for _ in range(3)])
        status = operator.settle()
    with operator.noted("promised", {"while": "while a shard split"}):
        operator.split(draw.choice(status["shards"]))
        operator.settle()
    with operator.noted("promised", {"while": "in a rolling restart"}):
        for node in operator.members:
            with operator.fault("stop", [node]):
                operator.machine.stop([node], signal.SIGTERM)
                operator.machine.start(node)
                operator.session.wait_for(lambda s: all(n["state"] == "up" for n in s["nodes"]))
        operator.settle()
    drained, replaced = draw.sample(operator.members, 2)
    with operator.noted("promised", {"while": "while a node was drained"}):
        operator.insist("nodes", "drain", drained)
        operator.settle()
        with operator.fault("stop", [drained]):
            operator.remove(drained)
            operator.see_it_stop(drained)
            operator.settle()
            time.sleep(SERVE_S)
    with operator.noted("promised", {"while": "while a node was replaced"}):
        with operator.fault("stop", [replaced]):
            operator.replace(replaced, operator.start_spare())
            operator.settle()
            operator.see_it_stop(replaced)
            time.sleep(SERVE_S)
    refuse_strangers(operator, drained)


def refuse_strangers(operator, removed):
    machine, member = operator.machine, operator.members[0]
    # A node with a removed name may learn that from its peers, and stop before it is added.
    strangers = {member: "already called", removed: "removed|No node answers", None: "cluster"}
    for name, why in strangers.items():
        node = operator.start_spare(name)
        if name is None:
            found(machine, [node])
        operator.expect_refusal(why, "nodes", "add", machine.nodes[node])
        machine.stop([node])
        machine.empty_disk(node)
        operator.spare.insert(0, node)
    operator.expect_refusal("No node answers", "nodes", "add", machine.nodes[operator.spare[0]])
    operator.expect_refusal("holds replicas", "nodes", "remove", member, "--yes")
    operator.expect_refusal("not gone", "nodes", "remove", member, "--gone", "--yes")
    operator.expect_refusal("No member", "nodes", "drain", removed, "--undo")
    operator.settle()


def headless(operator, seed):
    """Placement loses its majority in mid-move. Shards that keep theirs must go on."""
    session, machine = operator.session, operator.machine
    operator.expect_refusal("three|3", "nodes", "drain", operator.members[0])
    operator.add([operator.start_spare() for _ in range(4)])
    operator.settle()
    operator.add([operator.start_spare()])
    status = Storm(operator, seed).wait_for_step() or operator.settle()
    pairs = list(itertools.combinations(status["placement"]["voters"], 2))
    random.Random(seed).shuffle(pairs)
    dead = max(pairs, key=lambda pair: len(shards_without(status, pair, 0)))
    alive = [node for node in operator.members if node not in dead]
    with operator.fault("kill", dead):
        operator.note_ended(machine.stop(dead))
        time.sleep(ELECTION_S)
        status = session.status(alive[0])
        with must_serve(operator, "without placement", shards_without(status, dead, 1), dead):
            operator.expect_refusal("majority|leader", "nodes", "drain", alive[0], via=alive)
            operator.expect_refusal(
                "majority|leader", "nodes", "remove", dead[0], "--gone", "--yes", via=alive
            )
            for words in (["nodes", "list"], ["shards", "list"]):
                if (line := operator.command(*words, via=alive))["exit"]:
                    session.report("no list without placement", line)
        if set(status["unanswered"]) != set(dead):
            session.report("status did not name the silent nodes", dead, status["unanswered"])
        restart_whole_shards(operator, shards_without(status, dead, 0), dead, alive)
        for node in dead:
            machine.start(node)
    operator.settle()


def restart_whole_shards(operator, shards, dead, alive):
    with operator.fault("kill", alive):
        operator.note_ended(operator.machine.stop(alive))
        for node in alive:
            operator.machine.start(node)
        ids = {shard["id"] for shard in shards}
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and not all(
            ids
            <= {
                s["id"] for s in (operator.session.status(n) or {}).get("shards", []) if s["leader"]
            }
            for n in alive
        ):
            time.sleep(1)
    with must_serve(operator, "after a restart without placement", shards, dead):
        for shard in shards:
            keys = (f"probe/{n}" for n in itertools.count())
            key = next(key for key in keys if rules.is_in(key, [shard["range"]]))
            line = operator.command("get", key, via=alive[-1:])
            if "never written" not in line["said"]:
                operator.session.report("a new client did not find a shard", shard, line)


def paused(operator, seed):
    """A paused database's backlog is split and moved. Then a majority's node is declared gone."""
    database = random.Random(seed).choice(list(operator.machine.databases))
    with operator.fault("pausing", [database]):
        operator.insist("database", "pause", database)
        time.sleep(ELECTION_S)
    with operator.fault("down", [database]):
        before = history_length(operator, database)
        operator.add([operator.start_spare() for _ in range(3)])
        status = operator.settle()
        time.sleep(SERVE_S)
        if (after := history_length(operator, database)) != before:
            operator.session.report("a paused database was written to", before, after)
    with operator.fault("resuming", [database]):
        operator.insist("database", "resume", database)
    placement = set(status["placement"]["voters"])
    pairs = (pair for s in status["shards"] for pair in itertools.combinations(s["voters"], 2))
    dead = next(pair for pair in pairs if not set(pair) <= placement)
    with operator.fault("kill", dead):
        operator.note_ended(operator.machine.stop(dead))
        time.sleep(ELECTION_S)
        operator.expect_refusal("majority", "nodes", "remove", dead[0], "--gone", "--yes")
        for node in dead:
            operator.machine.start(node)
    operator.settle()


def history_length(operator, database):
    command = history_command(operator.session.options, database)
    return subprocess.run(command, capture_output=True, check=True).stdout.count(b"\n")


def shards_without(status, dead, tolerated):
    """The shards that name no more dead nodes than that. One that is moving must name none."""
    moving = {step["shard"] for step in status["placement"]["steps"]}
    return [
        shard
        for shard in status["shards"]
        if len({*shard["replicas"], *shard["voters"], *shard["learners"]} & set(dead))
        <= (0 if shard["id"] in moving else tolerated)
    ]


@contextmanager
def must_serve(operator, circumstance, shards, dead):
    ranges = [shard["range"] for shard in shards]
    alive = [node for node in operator.members if node not in dead]
    with operator.noted("promised", {"while": circumstance, "ranges": ranges, "except": dead}):
        yield
        if ranges:
            probe(alive, ranges, SERVE_S, operator.session.options, operator.clock)


PLANS = {
    "calm": calm,
    "headless": headless,
    "paused": paused,
    "storm": lambda *given: Storm(*given).run(),
}


def found(machine, nodes):
    databases = ",".join(f"{name}={address}" for name, address in machine.databases.items())
    addresses = ",".join(machine.nodes[node] for node in nodes)
    command = [*machine.command, "init", "--nodes", addresses, "--databases", databases]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def record_plan(options, clock):
    machine = Machine(options)
    options.nodes, options.databases = machine.nodes, machine.databases
    options.fencepost = shlex.join(machine.command)
    session = Session(options, clock)
    operator = Operator(session, machine)

    def plan():
        time.sleep(WARM_UP_S)
        try:
            PLANS[options.plan](operator, options.seed)
        except Stuck:
            pass
        return operator.members

    try:
        operator.set_members(operator.members)
        for name in [*machine.databases, *operator.members]:
            machine.start(name)
        found(machine, operator.members)
        session.wait_for(lambda status: rules.is_settled(status, operator.members))
        session.record(plan)
    finally:
        machine.stop(list(machine.processes))
    (options.record / "faults.jsonl").touch()
