"""What the cases about a first adoption share: each story on both servers, and an operator's steps."""
from typing import Callable, Union

from lib.dc_rig import *

Server = Union[Pg, Maria]


def on_both(story: Callable[[Cluster, Server, str, str], None]) -> None:
    """Runs it with the site, a server, a name for its database and the user there."""
    with Pg() as pg, Maria() as maria, Cluster("records", "--nodes", 1, "--shards", 1) as site:
        for server, name, user in (pg, "postgres", "postgres"), (maria, "mariadb", "fp"):
            story(site, server, name, user)


def events(database: str, kind: str, **value: object) -> list[dict]:
    return [{"database": database, "type": kind, "value": value}]


def await_parked(site: Cluster, database: str, key: str) -> dict:
    return eventually(f"{key} is parked", lambda: next((it for it in parked(site, database) if it["entity"] == key), None), 60)


def decide(site: Cluster, database: str, key: str, *decision: str) -> int:
    """Looks at both sides, decides, and returns the exit code."""
    version = site.entity("GET", key)[1]["version"]
    return show(site, "database", "reconcile", database, key, "--if-version", version, *decision)[0]
