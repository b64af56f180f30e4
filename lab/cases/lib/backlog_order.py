"""Sends a valid history to a paused database, and counts what is wrong once the backlog has arrived."""
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from lib.dc_rig import CONTROL, Cluster, Maria, Pg, alarms, drained, event, must, need, promise

ROUNDS = 30
Steps = list[tuple[str, str, dict]]


class Department(NamedTuple):
    """`steps` gives one round's events, each as entity, type and value. `wrong` counts the wrong rows."""
    schema: str
    events: dict[str, str]
    steps: Callable[[int], Steps]
    wrong: str


def price_and_charge(number: int) -> Steps:
    return [(f"price/{number}", "price", {}), (f"patient/{number}", "charge", {"code": f"price/{number}"})]


def mother_and_baby(number: int) -> Steps:
    mother, baby = f"mother/{number}", f"baby/{number}"
    return [(mother, "admit", {}), (baby, "bear", {"mother": mother}), (baby, "leave", {}), (mother, "discharge", {})]


def promise_order(site: Cluster, server: Pg | Maria, departments: dict[str, Department]) -> None:
    """With CONTROL=1, an unused event with an UPDATE of all rows makes each database ordered."""

    def harm(name: str) -> str:
        department = departments[name]
        server.must(f"create database {name}")
        server.must(f"create table unused (n int); {department.schema}", name)
        events = {**department.events, **({"unused": "UPDATE unused SET n = 0"} if CONTROL else {})}
        options = {"user": "fp" if isinstance(server, Maria) else "postgres", "events": events}
        must(site, "database", "add", name, f"{server.url.rsplit('/', 1)[0]}/{name}", options=options)
        must(site, "database", "pause", name)
        for number in range(ROUNDS):
            for key, kind, value in department.steps(number):
                event(site, key, name, kind, value)
        must(site, "database", "resume", name)
        lag = drained(site, name, 20)
        if lag.get("parked"):
            return f"{lag['pending']} valid updates of {lag['parked']} entities stay parked"
        need(lag.get("pending") == 0, f"updates of {name} are still on their way")
        wrong = int(server.must(department.wrong, name))
        return f"all is called applied, but {wrong} rows are wrong or missing" if wrong else ""

    with ThreadPoolExecutor() as pool:
        harms = {name: found for name, found in zip(departments, pool.map(harm, departments)) if found}
    promise(not harms, f"{harms}. Alarms: {alarms(site)}")
    print("every update took effect in the order of the commits")
