"""Locked rows and poison values in all six real databases, while the others must keep arriving."""

import json
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from time import sleep
from urllib.error import HTTPError
from urllib.parse import quote

from ..databases.expected import POISONED
from ..databases.plans import listed, start_all_six, verify_all
from ..databases.session import eventually
from ..lag import SETTLE_S
from ..observe import DIRECT
from .load import Callers

BUSY = [f"busy/{n}" for n in range(100)]
CALM_S = 15
POISONS = [
    '{"count": %s, "by": "deep"}' % ("[" * 990 + "]" * 990),
    '{"count": 1, "by": %s}' % ('{"a":' * 990 + "1" + "}" * 990),
    '{"count": 1, "by": "a\\u0000b"}',
    '{"count": 1, "by": "\\ud800"}',
    '{"count": 1, "by": "%s"}' % ("long" * 200_000),
    '{"count": 1e999999, "by": "huge"}',
    '{"count": 1e-999999999, "by": "tiny"}',
    '{"count": %s, "by": "digits"}' % ("9" * 900),
    '{"count": "seven", "by": "text"}',
    '{"count": true, "by": "\'); DROP TABLE audit; --"}',
    '{"count": 1, "count": 2, "by": "twice"}',
    "[1, 2]",
    '{"count": 1, "by": "deadlock"}',
    '{"count": 1, "by": "hang up"}',
]
CURE = '{"count": 777, "by": "cure"}'
# Errors that look like the database's trouble, and not the update's.
TRAPS = {
    "postgresql": """CREATE FUNCTION trap() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.signed = 'deadlock' THEN RAISE 'trap' USING ERRCODE = '40P01'; END IF;
        IF NEW.signed = 'hang up' THEN
          PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(1); END IF;
        RETURN NEW; END $$;
      CREATE TRIGGER trap BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION trap();""",
    "mariadb": """\nDELIMITER //
      CREATE TRIGGER trap BEFORE INSERT ON audit FOR EACH ROW BEGIN
        IF NEW.signed = 'deadlock' THEN SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213; END IF;
        IF NEW.signed = 'hang up' THEN KILL CONNECTION CONNECTION_ID(); END IF; END //""",
}


def stuck(session, faults, servers):
    start_all_six(session, servers)
    for department in session.departments.values():
        department.sql(TRAPS[department.server.kind])
    save_in_all(session, "probe", BUSY)
    for name, department in session.departments.items():
        arrived = eventually(lambda: department.tokens().keys() >= set(BUSY), True)
        session.expect(arrived, True, "a healthy database fell behind", name)
        session.facts[name].rejecting = session.clock.now()
        session.facts[name].parked += BUSY
    with ExitStack() as load, ExitStack() as locks:
        # The locks come before the callers, or their holder could lose a deadlock with a batch.
        for department in session.departments.values():
            locks.enter_context(locked(department, BUSY))
        groups = "busy:100,busy:100,cold:90000"
        java = load.enter_context(Callers(session, 2, groups, threads=6, rest_ms=30))
        save_in_all(session, "probe", BUSY)
        sleep(CALM_S + 5)
        expect_parked(session, lambda _name: set(BUSY), "locked rows were not parked and named")
        change_leaders(faults, java, "power")
        locks.close()
        expect_parked(session, lambda _name: set(), "unlocked rows did not go on by themselves")
        poison(session, faults, java)
    verify_all(session)


def save_in_all(session, signer, entities):
    async def save(client):
        for entity in entities:
            await client.save(entity, *session.facts)

    session.as_client(signer, save)


@contextmanager
def locked(department, entities):
    """Somebody's open transaction holds these rows, and no others."""
    select = f"SELECT 1 FROM {department.table} WHERE entity = '{{}}' FOR UPDATE;".format
    command = department.server.client(department.name)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL}
    with subprocess.Popen(command, text=True, **pipes) as holder:
        holder.stdin.write("BEGIN;\n" + "\n".join(map(select, entities)) + "\n")
        holder.stdin.flush()
        yield
        if holder.poll() is not None:
            raise RuntimeError(f"The rows of {department.name} did not stay locked.")


def change_leaders(faults, java, how):
    """Afterwards it waits until a node's fault is no excuse for lag, and then some more."""
    faults.strike(how, java)
    faults.wait_until_well()
    sleep(SETTLE_S + CALM_S)


def parked_in_each(session):
    with ThreadPoolExecutor(3) as pool:
        lists = pool.map(lambda name: listed(session, name), session.facts)
        return {n: {e["entity"]: e["token"] for e in its} for n, its in zip(session.facts, lists)}


def expect_parked(session, promised, otherwise):
    def differences():
        parked = parked_in_each(session)
        pairs = ((name, sorted(its.keys() ^ promised(name))) for name, its in parked.items())
        return {name: entities for name, entities in pairs if entities}

    session.expect(eventually(differences, {}), {}, otherwise)


def commit(session, entity, value):
    """Returns the token, or None if the value is refused as input."""
    address = next(iter(session.options.nodes.values()))

    def post(verb, body):
        url = f"http://{address}/v1/entities/{quote(entity, safe='')}/{verb}"
        with DIRECT.open(urllib.request.Request(url, body.encode()), timeout=10) as answer:
            # The record may be nested deeper than Python's parser goes.
            return int(answer.read().split(b":")[1].split(b",")[0].rstrip(b"}\n"))

    token = post("lock", '{"lease_ms": 10000}')
    names = list(session.facts)
    while True:
        parts = ",".join(f"{json.dumps(name)}: {value}" for name in names)
        try:
            return post("commit", f'{{"token": {token}, "parts": {{{parts}}}}}')
        except HTTPError as error:
            session.expect(error.code in (400, 413), True, "undocumented error", entity, error.code)
            # A mapped table may refuse it in advance. The other databases are still to get it.
            said = error.read().decode()
            others = [name for name in names if f"'{name}' cannot keep its part" not in said]
            if others in ([], names):
                post_release = urllib.request.Request(error.url.replace("/commit", "/release"))
                DIRECT.open(post_release, f'{{"token": {token}}}'.encode()).close()
                return None
            names = others


def poison(session, faults, java):
    """Each poison arrives, or is parked by name. Given up, it lets the next update through."""
    # A constraint of the audit table rejects what this client signs.
    save_in_all(session, "bad", BUSY[:10])
    values = {f"{POISONED}{n}": value for n, value in enumerate(POISONS)}
    tokens = {entity: commit(session, entity, value) for entity, value in values.items()}
    cures = {entity: commit(session, entity, CURE) for entity in tokens}
    sleep(CALM_S + 5)

    def undelivered(name):
        held = session.departments[name].tokens()
        return {entity for entity, token in cures.items() if held.get(entity) != token}

    otherwise = "a poison neither arrived nor was parked and named"
    expect_parked(session, lambda name: undelivered(name) | set(BUSY[:10]), otherwise)
    change_leaders(faults, java, "cut")
    parked = parked_in_each(session)
    session.note("poisons", tokens=tokens, parked=parked)

    def repair(name):
        session.departments[name].sql("ALTER TABLE audit DROP CONSTRAINT no_bad;")
        for entity in tokens.keys() & parked[name].keys():
            words = ["database", "give-up", name, entity, "--reason", "poison", "--yes"]
            session.command(*words, "--token", tokens[entity])
        session.command("database", "retry", name)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(repair, parked))
    for name in parked:
        missing = eventually(lambda: sorted(undelivered(name)), [])
        session.expect(missing, [], "the update behind a poison did not arrive", name)
