"""What is done to the cluster and its databases while the clients work."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from math import inf
from time import sleep

from ..lag import SETTLE_S
from .expected import GROUPS
from .servers import PASSWORD
from .session import eventually
from .tables import WAYS, Department

NODE_FAULTS = ("kill", "pause", "cut")
SERVER_FAULTS = ("kill", "freeze", "lose answers", "end sessions", "read only", "lose a table")


def start_all_six(session, servers):
    for server, way in product(servers, WAYS):
        session.add(session.prepare(Department(server, way)))
    session.orders.give(state="work")
    sleep(5)


def split_if_seed_is_even(session, faults):
    if session.options.seed % 2 == 0:
        shard = faults.random.choice(session.status()["shards"])
        with faults.noted("split", []):
            session.command("shards", "split", shard["id"], "--until", shard["range"]["until"], "--yes")


def verify_all(session):
    verifying = [session.begin("database", "verify", name, "--json") for name in session.facts]
    for name, process in zip(session.facts, verifying):
        code, out = session.finish(process)
        session.expect(code, 0, "verify found a difference where there is none", name, out)


def storm(session, faults, servers):
    start_all_six(session, servers)
    # With no other fault near, the other server's databases have no excuse to fall behind.
    for server, how in zip(servers, faults.random.sample(("freeze", "lose answers"), 2)):
        with faults.server(server, how):
            sleep(14)
        sleep(SETTLE_S + 1 if server is servers[0] else 3)
    outages = list(product(servers, SERVER_FAULTS))
    faults.random.shuffle(outages)
    split_if_seed_is_even(session, faults)
    for turn, (server, how) in enumerate(outages):
        node_fault = "kill all" if turn == 7 else NODE_FAULTS[turn % 3]
        with faults.node(node_fault):
            sleep(faults.random.choice((0, 0.5, 4)))
            with faults.server(server, how):
                sleep(3)
            sleep(2)
        sleep(4)
        with faults.server(server, faults.random.choice(("kill", "end sessions"))):
            sleep(0.2)
        sleep(2)
    verify_all(session)


def rivals(session, faults, servers):
    """A deposed leader and its successor have the same updates in open transactions at once."""
    start_all_six(session, servers)
    split_if_seed_is_even(session, faults)
    for turn in range(9):
        with faults.noted("stall", list(session.facts)), ThreadPoolExecutor(6) as pool:
            stalls = [pool.submit(d.stall, 3 + turn % 3) for d in session.departments.values()]
            sleep(0.5)
            with faults.node("pause" if turn % 4 == 3 else "cut"):
                for stall in stalls:
                    stall.result()
        sleep(9)
    verify_all(session)


def listed(session, database, *flags):
    _, out = session.finish(session.begin("database", "parked", database, "--json", *flags))
    return [json.loads(line) for line in out.splitlines()]


def expect_parked(session, database, tokens, otherwise):
    def look():
        return {line["entity"]: line["token"] for line in listed(session, database)}

    session.expect(eventually(look, tokens), tokens, otherwise, database)


def spoil(session, name, entity, database):
    """The audit table's constraints reject what a client named `bad` or `worse` has signed."""
    session.facts[database].parked.append(entity)
    return {entity: session.as_client(name, lambda client: client.save(entity, database))}


def rejections(session, faults, servers):
    start_all_six(session, servers)
    session.secrets += [("no_worse", "cluster/*.log"), ("no_worse", "record/status*")]
    bad, worse = {}, {}
    for n, (name, facts) in enumerate(session.facts.items()):
        facts.rejecting = session.clock.now()
        session.as_client("probe", lambda client: client.save(f"quiet/{n}", name))
        bad[name] = spoil(session, "bad", f"hot/{n}", name)
        worse[name] = spoil(session, "worse", f"hot/{n + 6}", name)
        worse[name] |= spoil(session, "worse", f"quiet/{n}", name)
    for name in bad:
        expect_parked(session, name, bad[name] | worse[name], "parked the wrong chains")
        own_words = ["no_" in json.dumps(line) for line in listed(session, name)]
        session.expect(own_words, [True] * 3, "parked without the database's message", name)
    split_if_seed_is_even(session, faults)
    for how, server in zip(("kill", "kill all"), servers):
        with faults.node(how), faults.server(server, "kill"):
            sleep(3)
        sleep(8)
    for name, department in session.departments.items():
        session.command("database", "retry", name)
        expect_parked(session, name, bad[name] | worse[name], "a retry with no repair unparked")
        department.sql("ALTER TABLE audit DROP CONSTRAINT no_bad;")
        session.command("database", "retry", name)
        expect_parked(session, name, worse[name], "a retry did not go on after the repair")
    for turn, name in enumerate(worse):
        give_up(session, name, worse[name])
        with faults.node(NODE_FAULTS[turn % 3]):
            sleep(3)
        sleep(4)
        expect_parked(session, name, {}, "still parked after giving up")
    for name in worse:
        lines = listed(session, name, "--given-up")
        seen = {line["entity"]: [line["token"], line["by"], line["reason"]] for line in lines}
        promised = {entity: [token, "ada", "typo"] for entity, token in worse[name].items()}
        session.expect(seen, promised, "giving up was not recorded", name)
    verify_all(session)


def give_up(session, name, tokens):
    for entity, token in tokens.items():
        words = ["database", "give-up", name, entity, "--by", "ada", "--reason", "typo", "--yes"]
        session.command(*words, "--token", token + 1, code=1)
        session.command(*words, "--token", token)
        session.facts[name].given_up.append([entity, token])


def adoption(session, faults, servers):
    session.add(session.prepare(Department(servers[0], "parts")))
    filled = [session.prepare(Department(server, "columns"), filled=True) for server in servers]
    session.orders.give(state="work")
    sleep(5)
    for arguments in filled:
        session.command("database", "add", *arguments[:-1], code=1)
        session.add(arguments)
    names = [arguments[0] for arguments in filled]
    for turn, how in enumerate((*NODE_FAULTS, "kill all")):
        importing = [session.begin("import", name, "--rate", 1000) for name in names]
        sleep(5)
        with faults.node(how):
            sleep(2)
            with faults.server(servers[turn % 2], ("kill", "freeze")[turn // 2]):
                sleep(3)
        sleep(faults.random.uniform(2, 6))
        for process in importing:
            process.kill()
            session.expect(session.finish(process)[0], -9, "an import ended before its time")
    importing = [session.begin("import", name, "--rate", 5000) for name in names]
    split_if_seed_is_even(session, faults)
    sleep(5)
    with faults.node("kill"):
        sleep(2)
    for process in importing:
        session.expect(session.finish(process)[0], 0, "an import did not end")
    # Now that every row is adopted, a read needs no database.
    with faults.server(servers[0], "kill"), faults.server(servers[1], "kill"):
        sleep(8)
        statuses = session.as_client("probe", read_some)
    session.expect(statuses, [200], "an adopted row could not be read")
    sleep(3)
    verify_all(session)


async def read_some(client):
    numbers = range(1, GROUPS["cold"], 90)
    return sorted({(await client.read(f"cold/{number}"))["status"] for number in numbers})


def restores(session, faults, servers):
    start_all_six(session, servers)
    for server in servers:
        with faults.server(server, "end sessions"):
            server.copy(server.data, server.backup)
    split_if_seed_is_even(session, faults)
    sleep(15)
    idle, busy = servers[:: 1 if session.options.seed % 2 else -1]
    session.orders.give(state="idle")
    sleep(7)
    session.drain()
    restore(session, faults, idle, "a restore was not noticed while idle")
    session.orders.give(state="work")
    sleep(5)
    restore(session, faults, busy, "a restore was not noticed under load")
    with faults.node("kill all"):
        sleep(1)
    names = sorted(session.facts)
    session.expect(eventually(session.alarmed, names), names, "an alarm did not outlast a restart")
    for name in names:
        session.command("database", "verify", name, code=3)
    for name in names:
        session.facts[name].resyncing = session.clock.now()
    resync = "database", "resync", "--data-went-back", "--deletions", "skip"  # No row is older than Fencepost.
    interrupted = [session.begin(*resync, name, "--rate", 300) for name in names]
    sleep(6)
    for process in interrupted:
        process.kill()
        session.finish(process)
    names *= 2  # Two at once for each, which meet at the same rows.
    resyncing = [session.begin(*resync, name, "--rate", 1500) for name in names]
    split_if_seed_is_even(session, faults)
    for how in ("pause", "kill"):
        sleep(4)
        with faults.node(how):
            sleep(3)
    for name, process in zip(names, resyncing):
        session.expect(session.finish(process)[0], 5, "a resync did not end equal", name)
        session.facts[name].resynced = session.clock.now()
    session.expect(eventually(session.alarmed, []), [], "an alarm outlasted a resync")
    for name in session.facts:
        session.command("database", "lost", name, "--accept", "--yes")
    sleep(8)
    verify_all(session)


def restore(session, faults, server, otherwise):
    with faults.server(server, "end sessions"):
        began = session.clock.now()
        its = {name: one for name, one in session.departments.items() if one.server is server}
        with server.aside():
            for name, department in its.items():
                session.facts[name].tokens_until_restored = department.tokens()
        server.copy(server.backup, server.data)
        for name, department in its.items():
            session.facts[name].restored = began
            session.facts[name].tokens_once_restored = department.tokens()
    restored = sorted(name for name, facts in session.facts.items() if facts.restored < inf)
    session.expect(eventually(session.alarmed, restored), restored, otherwise)


def listing(session, faults, servers):
    session.add(session.prepare(Department(servers[0], "parts", "lasting")))
    session.orders.give(state="work")
    url = f"{session.departments['lasting'].url}_too?user=fencepost&password={PASSWORD}"
    code, _ = session.finish(session.begin("database", "add", "leaky", url, "--force"))
    session.expect(code != 0, True, "a URL with a password was accepted")
    for turn, (way, server) in enumerate(product(WAYS, servers)):
        arguments = session.prepare(Department(server, way))
        name = arguments[0]
        session.name_too(name)
        session.add(arguments)
        sleep(3)
        session.command("database", "describe", name)
        if turn % 3 == 1:
            split_if_seed_is_even(session, faults)
        if turn % 3 == 2:
            remove_with_backlog(session, faults, server, name)
        else:
            with faults.node(NODE_FAULTS[turn % 3]):
                sleep(faults.random.choice((0, 3)))
                remove(session, name, "--wait-seconds", 30)
        sleep(8)
    session.add(session.prepare(Department(servers[1], "parts", "again")), called=name)
    sleep(10)


def remove(session, name, *flags):
    began = session.clock.now()
    session.command("database", "remove", name, "--yes", *flags)
    session.facts[name].removed = (began, session.clock.now())
    sleep(0.5)
    session.name_no_more(name)


def remove_with_backlog(session, faults, server, name):
    with faults.server(server, "freeze"):
        sleep(2)
        began = session.clock.now()
        session.command("database", "remove", name, "--yes", "--wait-seconds", 2, code=1)
        remove(session, name, "--discard-backlog")
    session.facts[name].removed = (began, session.facts[name].removed[1])
    session.facts[name].discarded = True


PLANS = {plan.__name__: plan for plan in (storm, rivals, rejections, adoption, restores, listing)}
