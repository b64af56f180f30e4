"""Events and waiting: what clients add to their requests, and what databases must then have."""

import random
from collections.abc import Callable
from typing import Any

from .lag import Unapplied

Json = dict[str, Any]

TYPES = ("order", "result", "charge")


def with_events(body: Json, write: str, databases: list[str], chance: random.Random) -> Json:
    """Half of the writes get events, each signed and numbered. A third of those lose their parts."""
    if chance.random() < 0.5:
        return body
    events = [
        {
            "database": chance.choice(databases),
            "type": chance.choice(TYPES),
            "value": {"by": write, "number": number},
        }
        for number in range(chance.randint(1, 4))
    ]
    return {**body, "events": events, "parts": {} if chance.random() < 1 / 3 else body["parts"]}


def events_sent(write: Json) -> dict[str, list[Json]]:
    """By database, as its history shows them."""
    sent: dict[str, list[Json]] = {}
    for event in write["body"].get("events", ()):
        shown = {"type": event["type"], "value": event["value"]}
        sent.setdefault(event["database"], []).append(shown)
    return sent


def events_applied(rows: list[Json]) -> dict[int, dict[str, list[Json]]]:
    """By token, and then by database."""
    applied: dict[int, dict[str, list[Json]]] = {}
    for row in rows:
        for event in row.get("events", ()):
            applied.setdefault(row["token"], {}).setdefault(row["database"], []).append(event)
    return applied


def signer(parts: Json, events: dict[str, list[Json]]) -> str | None:
    values = [*parts.values(), *(event["value"] for some in events.values() for event in some)]
    return next((value.get("by") for value in values if value), None)


def with_wait(body: Json, databases: list[str], chance: random.Random) -> Json:
    """A fifth of the locks and writes wait for a database."""
    if chance.random() < 0.8:
        return body
    return {"wait_ms": 1500, **body, "wait_for": [chance.choice(databases)]}


def check_waits(
    requests: list[Json],
    rows: list[Json],
    write_at: dict[int, Json],
    unapplied: dict[str, Unapplied],
    report: Callable[..., None],
) -> int:
    """Returns how many answers said that a database had every update up to their version."""
    claims = 0
    for request in requests:
        waited_for, answer = request.get("body", {}).get("wait_for"), request["answer"]
        if not waited_for or request["status"] != 200:
            continue
        if request["kind"] != "lock":
            states = {it["database"]: it["state"] for it in answer.get("deliveries", ())}
            sound = [*states] == waited_for and {*states.values()} <= {"applied", "timed_out"}
            if not sound or answer.get("delivered") != ("timed_out" not in states.values()):
                report("wrong account of a delivery", request)
            if not answer.get("delivered"):
                continue
        claims += 1
        for row in rows:
            if row["database"] in waited_for and row["token"] <= answer["version"]:
                sent = write_at.get(row["token"], {}).get("sent", 0)
                if unapplied[row["database"]].until(row["position"], sent) > request["got"]:
                    report("called delivered before the database had it", row, request)
    return claims
