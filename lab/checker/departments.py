"""Events: what clients add to their writes, and what each database must then have had."""

import random
from typing import Any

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
