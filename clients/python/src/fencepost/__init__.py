"""Updates entities in a Fencepost cluster. Begin with `Fencepost`."""

from ._client import Fencepost
from ._errors import FencepostError, RefusedError, UnknownOutcomeError, UnknownPartError
from ._json import JsonNumber
from ._values import Change, Deliveries, Delivery, EntityRecord, Event, PatchResult, UpdateResult

__all__ = [
    "Change",
    "Deliveries",
    "Delivery",
    "EntityRecord",
    "Event",
    "Fencepost",
    "FencepostError",
    "JsonNumber",
    "PatchResult",
    "RefusedError",
    "UnknownOutcomeError",
    "UnknownPartError",
    "UpdateResult",
]
