"""What each real database ought to have been sent for one entity.

Every write also names the ledger, a stand-in store. Its history gives the entity's updates in token
order, and the clients' own record gives what each one meant for the other databases.
"""

from bisect import bisect_right
from collections import namedtuple
from dataclasses import dataclass, field
from math import inf

from ..entity import expected_update

LEDGER = "records"
GROUPS = {"hot": 24, "warm é%": 2000, "cold": 90_000}
IMPORTED_COUNT = 1_000_000
# These entities get values that no model covers, and do not name the ledger.
POISONED = "poison/"

Update = namedtuple("Update", "token value sent acknowledged")


@dataclass
class Facts:
    """What the plan did to one database, and when. Each pair spans an operator's command."""

    way: str
    called: str | None = None  # the name of a removed database, if it has taken that
    added: tuple = (0, 0)
    removed: tuple = (inf, inf)
    imported: bool = False
    discarded: bool = False
    restored: float = inf
    tokens_until_restored: dict = field(default_factory=dict)
    tokens_once_restored: dict = field(default_factory=dict)
    resyncing: float = inf
    resynced: float = inf
    rejecting: float = inf
    parked: list = field(default_factory=list)
    given_up: list = field(default_factory=list)


def imported_part(key):
    group, number = key.split("/")
    if group in GROUPS and int(number) % 3:
        return {"count": IMPORTED_COUNT + int(number), "by": "old"}
    return None


class Expected:
    def __init__(self, key, database, facts, writes):
        """Takes (token, every copy of the write) for each of the entity's updates, in order."""
        self.key, self.database, self.facts, self.updates = key, database, facts, []
        self.first = value = imported_part(key) if facts.imported else None
        for token, copies in writes:
            if database in copies[0]["body"]["parts"]:
                value = expected_update(copies[0], {database: value or {}})[database]
                got = min((copy["got"] for copy in copies if copy["status"] == 200), default=inf)
                self.updates.append(Update(token, value, copies[0]["sent"], got))
        self.tokens = [update.token for update in self.updates]

    def at(self, version):
        earlier = bisect_right(self.tokens, version)
        return self.updates[earlier - 1].value if earlier else self.first

    def delivered(self):
        """The updates that a trigger can see. Giving up fires none, nor does deleting no row."""
        visible, before = [], self.first
        for update in self.updates:
            if [self.key, update.token] not in self.facts.given_up:
                if self.facts.way != "columns" or before or update.value:
                    visible.append(update)
                before = update.value
        return visible
