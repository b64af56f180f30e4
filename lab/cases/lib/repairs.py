"""What the cases about repairs share: updates that are remembered, and the list of losses."""
import json
from concurrent.futures import ThreadPoolExecutor
from typing import Iterable

from lib.blackbox import Cluster, eventually
from lib.departments import must, run, save

LOST = 5
Update = tuple[str, int]  # An entity and a token.


def update_each(site: Cluster, keys: Iterable[str], databases: Iterable[str], n: int) -> set[Update]:
    parts = {name: {"n": n} for name in databases}
    with ThreadPoolExecutor(16) as pool:
        return set(pool.map(lambda key: (key, save(site, key, parts)), keys))


def drain(site: Cluster, database: str) -> None:
    eventually(f"the queue of {database} is empty", lambda: (lag := site.lag(database)).get("complete") and lag["pending"] == 0, 60)


def losses(site: Cluster, database: str) -> list[dict]:
    return [json.loads(line) for line in site.command("database", "lost", database, "--json")[1].splitlines()]


def listed(updates: Iterable[Update], ranges: list[dict]) -> set[Update]:
    """Those of the updates that the list of losses covers."""
    of: dict[str, list[dict]] = {}
    for loss in ranges:
        of.setdefault(loss["entity"], []).append(loss)
    return {(key, token) for key, token in updates if any(it["after"] < token <= it["through"] for it in of.get(key, []))}


def is_once_and_in_order(history: list[Update]) -> bool:
    last: dict[str, int] = {}
    for key, token in history:
        if token <= last.get(key, 0):
            return False
        last[key] = token
    return True


def updates_in(rows: str) -> list[Update]:
    """From the lines that psql or mariadb prints for an entity and a token."""
    return [(key, int(token)) for key, token in (line.replace("\t", "|").split("|") for line in rows.splitlines())]


def resync_and_accept(site: Cluster, database: str, *options: str) -> tuple[int, str]:
    """For a case that is about something else. If only a loss is wrong, it is accepted, and the result is that of a verify."""
    code, said = run(site, "database", "resync", "--without-rewind", database, *options)
    if code != LOST:
        return code, said
    must(site, "database", "lost", database, "--accept", "--yes")
    return run(site, "database", "verify", database)[0], said
