"""What each trial does to the cluster while the clients work."""

import re
from time import sleep

from ..databases.plans import verify_all
from ..databases.session import eventually
from ..databases.tables import Department
from ..growth.session import answers
from ..observe import fetch_status
from .load import BALLAST, Callers, probes
from .stuck import stuck

STRIKES = ("kill", "cut", "power", "cut and power") * 3
STRIKES += ("pause", "pause", "mute", "deaf", "power of all", "power of all")
STRIKES += ("old disk", "empty disk", "forgetful majority")
SICKNESSES = ("is full", "hangs at every sync", "hangs at every write")
SICK = re.compile(rb"(WARN|ERROR).*\bsick\b")
REASON = re.compile(rb"(WARN|ERROR).*(disk|write|sync)")
SICK_S = 12
LONG_SICK_S = 45


def callers(session, faults, _servers):
    """Five processes want three entities. They freeze, while those entities' leaders fail."""
    session.orders.give(state="work")
    with Callers(session, 5, "hot:1,hot:3,hot:3,hot:24", threads=8, rest_ms=6) as java:
        sleep(4)
        java.keep_freezing()
        sleep(20)
        for _ in range(session.options.rounds):
            for how in faults.random.sample(STRIKES, len(STRIKES)):
                faults.strike(how, java)
                faults.wait_until_well()
                sleep(faults.random.uniform(1, 3))


def disks(session, faults, _servers):
    faults.machine.start(BALLAST)
    store = BALLAST, faults.machine.databases[BALLAST]
    eventually(lambda: session.finish(session.begin("database", "check", *store))[0], 0)
    session.command("database", "add", *store)
    session.orders.give(state="work")
    java = Callers(session, 2, "hot:3,cold:90000", threads=6, rest_ms=30)
    with java, probes(session, ballast=True):
        sleep(5)
        for how in SICKNESSES:
            for role in ("leader", "follower"):
                lasting = (how, role) == ("hangs at every sync", "leader")
                sicken(session, faults, how, role, LONG_SICK_S if lasting else SICK_S)
        restart_while_full(session, faults)
        for how in SICKNESSES[:2]:
            two = faults.others(faults.leader())
            with faults.disks(how, two):
                sleep(0.5)
                with faults.noted("no room" if how == "is full" else "no majority syncs", two):
                    sleep(7)
            expect_return(session, faults, two)


def in_role(session, faults, role):
    leaders = [shard["leader"] for shard in session.status()["shards"]]
    return faults.random.choice(leaders if role == "leader" else faults.others(*leaders))


def sicken(session, faults, how, role, seconds):
    node, description = in_role(session, faults, role), f"while a {role}'s disk {how}"
    log, healthy = faults.machine.folder / f"{node}.log", faults.others(node)
    logged = log.stat().st_size
    with faults.disks(how, [node]), faults.served(description, healthy):
        sleep(seconds - 2)
        ready = answers(session.options.nodes[node], "/readyz")
        session.expect(ready, False, "a node with a sick disk passed /readyz", description)
        status = fetch_status(session.options.nodes[healthy[0]]) or {}
        said = [*status.get("alarms", ()), *status.get("warnings", ())]
        shown = any(node in line for line in said)
        session.expect(shown, True, "status did not name a sick node", description, said)
        lines = log.read_bytes()[logged:]
        why = bool(SICK.search(lines) and REASON.search(lines))
        session.expect(why, True, "a node did not log that its disk is sick", description)
        sleep(2)
    expect_return(session, faults, [node])


def restart_while_full(session, faults):
    """Its budgets must follow the room that it has later, and not what it had at its start."""
    node = in_role(session, faults, "leader")
    budgets = receipt_budgets(session)
    with faults.disks("is full", [node]):
        with faults.served("while a node restarts on a full disk", faults.others(node)):
            faults.stop([node])
            faults.start([node])
            sleep(SICK_S)
    expect_return(session, faults, [node])
    # While one of the others is away, nothing is saved without it.
    absent = faults.others(node)[0]
    with faults.noted("cut off", [absent]):
        faults.separate([absent], faults.others(absent))
        with faults.served("after a full disk had room again", faults.others(absent)):
            sleep(8)
        faults.machine.network.heal()
    faults.wait_until_well()
    normal = eventually(lambda: min(receipt_budgets(session)) > min(budgets) / 2, True)
    session.expect(normal, True, "a budget stayed small after the disk had room", budgets)


def receipt_budgets(session):
    return [shard["receipts"]["budget_bytes"] for shard in session.status()["shards"]]


def expect_return(session, faults, nodes):
    def are_ready():
        return all(answers(session.options.nodes[node], "/readyz") for node in nodes)

    with faults.noted("returning", nodes):
        session.expect(faults.machine.ended(nodes), {}, "a process stopped by itself")
        session.expect(eventually(are_ready, True, 60), True, "a node did not return by itself")
        faults.wait_until_well()
    sleep(4)


def away(session, faults, servers):
    """Two databases are importing. Each goes away in three ways, and leaders fail meanwhile."""
    names = []
    for server in servers:
        arguments = session.prepare(Department(server, "columns"), filled=True)
        session.add(arguments)
        names.append(arguments[0])
    session.orders.give(state="work")
    groups = "hot:24,cold:2000,cold:90000,cold:90000"
    with Callers(session, 2, groups, threads=10, rest_ms=20) as java, probes(session):
        sleep(4)
        strikes = faults.random.sample(("kill", "cut", "power", "power of all"), 4)
        for how in ("kill", "freeze", "lose answers"):
            for server in servers:
                with faults.server(server, how):
                    with faults.served(f"while an import is away ({how})", faults.nodes):
                        sleep(11)
                    # Healing a cut would also bring the lost answers back.
                    if how != "lose answers":
                        faults.strike(strikes.pop(), java)
                        sleep(3)
                faults.wait_until_well()
                sleep(2)
        java.keep_freezing()
        importing = [session.begin("import", name, "--rate", 6000) for name in names]
        sleep(3)
        for server in servers:
            with faults.server(server, "kill"):
                sleep(3)
        for process in importing:
            session.expect(session.finish(process)[0], 0, "an import did not end")
    verify_all(session)


PLANS = {plan.__name__: plan for plan in (callers, disks, stuck, away)}
