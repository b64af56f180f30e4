"""What the calls take and give, and how each is read from an answer."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from ._errors import UnknownPartError

Body = dict[str, Any]


@dataclass(frozen=True)
class EntityRecord:
    """What Fencepost holds for one entity. Make one yourself to test an update's function.

    `version` is the token of the latest update, or 0. `unknown_parts` names the databases that may
    or may not have a part, because they are importing and away, or are among the `hidden_parts` that
    this client's certificate may not read. With `only`, every part that it does not name is unknown too.
    """

    version: int
    known_parts: Mapping[str, Any] = field(repr=False)
    unknown_parts: Sequence[str] = ()
    only: Sequence[str] | None = None
    hidden_parts: Sequence[str] = ()

    def part(self, database: str, default: Any = None) -> Any:
        """That database's part, or the default if it has none. Raises `UnknownPartError` if nobody knows."""
        if self.only is not None and database not in self.only:
            raise UnknownPartError([database], f"The part for {database} is unknown, since `only` does not name it.")
        if database in self.hidden_parts:
            raise _hidden([database])
        if database in self.unknown_parts:
            raise UnknownPartError([database])
        return self.known_parts.get(database, default)

    def parts(self) -> dict[str, Any]:
        """All the parts. Raises `UnknownPartError` if any is unknown, since the rest would look complete."""
        if self.only is not None:
            raise UnknownPartError([], "This call asked only for some parts. Use `known_parts`.")
        if self.hidden_parts:
            raise _hidden(self.hidden_parts)
        if self.unknown_parts:
            raise UnknownPartError(self.unknown_parts)
        return dict(self.known_parts)


@dataclass(frozen=True)
class Event:
    """Something that has happened. Its database gets it exactly once, and the record does not keep it."""

    database: str
    type: str
    value: object = field(repr=False)


@dataclass(frozen=True)
class Change:
    """What one update writes: a new part for each database named, or `None` to delete it, and events."""

    parts: Mapping[str, object] = field(default_factory=dict, repr=False)
    events: Sequence[Event] = ()


@dataclass(frozen=True)
class UpdateResult:
    """The update's token or, if nothing was `changed`, the version that the function saw."""

    version: int
    changed: bool


@dataclass(frozen=True)
class PatchResult:
    """The patch's token, and the parts that it did not merely test or those of `only`, as it left them.

    Looking at a part of `only` that is unknown or hidden raises `UnknownPartError`.
    """

    version: int
    parts: Mapping[str, Any] = field(repr=False)


@dataclass(frozen=True, eq=False)
class _PartlyKnown(Mapping[str, Any]):
    record: EntityRecord
    unknown: Sequence[str]

    def __getitem__(self, database: str) -> Any:
        return self.record.part(database) if database in self.unknown else self.record.known_parts[database]

    def __iter__(self) -> Iterator[str]:
        return iter([*self.record.known_parts, *self.unknown])

    def __len__(self) -> int:
        return len(self.record.known_parts) + len(self.unknown)


def patch_result(record: EntityRecord, asked_for: Sequence[str]) -> PatchResult:
    """The answer to a repeat may hold fewer parts than it has asked for."""
    unknown = [it for it in asked_for if it in record.unknown_parts or (record.only is not None and it not in record.only)]
    return PatchResult(record.version, _PartlyKnown(record, unknown) if unknown else record.known_parts)


@dataclass(frozen=True)
class Delivery:
    """A saved update's `state` in one database: applied, parked, given_up, lost or timed_out."""

    database: str
    state: str
    reason: str | None = None
    parked_token: int | None = None


@dataclass(frozen=True)
class Deliveries:
    """`delivered` says whether every database has applied the update. Either way, never send it again."""

    delivered: bool
    deliveries: Sequence[Delivery]


def _hidden(databases: Sequence[str]) -> UnknownPartError:
    return UnknownPartError(databases, f"This client's certificate may not read the part for {', '.join(databases)}.")


def write_body(parts: Mapping[str, object], events: Sequence[Event]) -> Body:
    listed = [{"database": event.database, "type": event.type, "value": event.value} for event in events]
    return {"parts": parts, "events": listed} if listed else {"parts": parts}


def record_in(body: Body) -> EntityRecord | None:
    version, parts, unknown = body.get("version"), body.get("parts"), body.get("unknown_parts", [])
    if isinstance(version, int) and isinstance(parts, dict) and isinstance(unknown, list):
        only = tuple(body["only"]) if "only" in body else None
        return EntityRecord(version, parts, tuple(unknown), only, tuple(body.get("hidden_parts", ())))
    return None


def deliveries_in(body: Body) -> Deliveries | None:
    try:
        states = [Delivery(d["database"], d["state"], d.get("reason"), d.get("parked_token")) for d in body["deliveries"]]
        return Deliveries(body["delivered"], states)
    except (KeyError, TypeError):
        return None
