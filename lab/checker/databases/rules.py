"""The promises about one real database, each as a comparison of the record with the audit."""

from collections import namedtuple
from math import inf

from ..entity import version_in

# The audit's times come from the database's clock, which may be another machine's.
CLOCKS_DIFFER_S = 0.25

# Updates that the audit lacks, with the value before them and the update that it has next.
Gap = namedtuple("Gap", "before missed then")


def is_same(write, update):
    return write["value"] == update.value and write["token"] in (None, update.token)


def check_writes(expected, writes, report):
    """Returns (update, write) for each update that the database applied."""
    updates, pairs, gaps, place = expected.delivered(), [], [], 0
    where = expected.database, expected.key
    for write in writes:
        found = next((n for n in range(place, len(updates)) if is_same(write, updates[n])), None)
        if found is not None:
            gaps.append(gap_in(updates, place, found, expected))
            pairs.append((updates[found], write))
            place = found + 1
        elif any(is_same(write, update) for update in updates):
            report("a database applied an update twice or out of order", *where, write)
        elif expected.first and write["value"] == expected.first:
            report("an adopted row was delivered back", *where, write)
        else:
            report("a database applied what no saved update holds", *where, write)
    if not expected.facts.discarded:
        gaps.append(gap_in(updates, place, len(updates), expected))
    loss = Loss(expected, pairs)
    if unexcused := [gap for gap in gaps if gap.missed and not loss.excuses(gap)]:
        missed = unexcused[0].missed
        report("a database missed an update", *where, missed[0], missed[-1])
    if loss.deleted_a_stranger():
        report("a resync deleted an entity that the database never had", *where, loss.repair)
    return pairs


def gap_in(updates, start, end, expected):
    before = updates[start - 1].value if start else expected.first
    return Gap(before, updates[start:end], updates[end] if end < len(updates) else None)


class Loss:
    """What a restore took from one entity. Only that, and what waited behind it, may be skipped."""

    def __init__(self, expected, pairs):
        self.facts = facts = expected.facts
        self.held = facts.tokens_once_restored.get(expected.key, 0)
        # An update that was merely on its way is not lost: the database must have had it.
        self.happened = facts.tokens_until_restored.get(expected.key, 0) > self.held
        later = ((update, write) for update, write in pairs if update.token > self.held)
        self.first, self.repair = next(later, (None, None))
        self.repaired = self.repair["at"] if self.repair else inf

    def awaited_a_resync(self):
        return self.happened and self.facts.resyncing - CLOCKS_DIFFER_S < self.repaired

    def excuses(self, gap):
        """A resync must have ended the gap, with an update from before the entity was repaired."""
        last = gap.missed[-1]
        restored = last if self.leaves_no_trace(last, gap) else gap.then
        return (
            self.awaited_a_resync()
            and gap.missed[0].token > self.held
            and restored is not None
            and restored.sent < min(self.repaired + CLOCKS_DIFFER_S, self.facts.resynced)
        )

    def leaves_no_trace(self, update, gap):
        """A resync brings only the token to a mapped row that is right, or a deleted stranger."""
        if self.facts.way == "statements":
            return self.held == 0 and gap.before is None and update.value is None
        return self.facts.way == "columns" and update.value == gap.before

    def deleted_a_stranger(self):
        """A deletion that was sent after the resync began may have followed one without trace."""
        had_none = self.facts.way == "statements" and self.held == 0 and self.awaited_a_resync()
        deleted = self.first is not None and self.first.value is None
        return had_none and deleted and self.first.acknowledged < self.facts.resyncing


def check_once(evidence, report):
    """For entities whose updates are not in the ledger. A mapped row's audit has no tokens."""
    seen = set()
    for line in (line for line in evidence if line["kind"] == "write"):
        if (write := (line["database"], line["token"] or repr(line["value"]))) in seen:
            report("a database applied an update twice or out of order", line)
        seen.add(write)


def check_held(expected, value, token, report):
    if expected.facts.discarded:
        return
    updates, where = expected.delivered(), (expected.database, expected.key)
    if value != (last := updates[-1].value if updates else expected.first):
        report("a database ended with the wrong value", *where, last, value)
    if token != (last := expected.tokens[-1] if expected.tokens else 0):
        report("a database ended with the wrong token", *where, last, token)


def check_answer(expected, request, report):
    database, facts = expected.database, expected.facts
    names_it = database in request.get("body", {}).get("parts", {})
    listed = facts.added[1] < request["sent"] and request["got"] < facts.removed[0]
    version = version_in(request)
    if version is None or request["kind"] not in ("read", "lock", "patch"):
        return
    if database in request["answer"].get("unknown_parts", ()):
        return
    shown = request["answer"].get("parts", {}).get(database)
    if request["sent"] > facts.removed[1]:
        if shown is not None:
            report("showed a part of a removed database", database, request)
    elif request["kind"] != "patch" or names_it:
        if shown != expected.at(version) and (listed or shown is not None):
            empty = expected.first and shown is None
            violation = "an empty record hid a row to import" if empty else "showed the wrong part"
            report(violation, database, expected.at(version), request)


def check_listing(copies, facts, report):
    """Takes every copy of one write, and the facts of all databases."""
    named = [facts[name] for name in copies[0]["body"]["parts"] if name in facts]
    saved = min((copy["got"] for copy in copies if copy["status"] == 200), default=inf)
    if saved < inf and any(copies[0]["sent"] > one.removed[1] for one in named):
        report("saved an update for a removed database", *copies)
    for copy in copies:
        if copy["answer"].get("code") == "UNKNOWN_DATABASE":
            if all(one.added[1] < copy["sent"] and copy["got"] < one.removed[0] for one in named):
                report("a listed database was called unknown", copy)
            elif saved < copy["sent"]:
                report("a saved write was refused after a removal", *copies)


def check_status(status, facts, report):
    for said in status["databases"]:
        one = facts.get(said["name"])
        restored = one and status["got"] > one.restored
        if said["parked"] and not (restored or one and status["got"] > one.rejecting):
            report("parked although nothing was rejected", status["got"], said)
        if said["restore_alarms"] and not restored:
            report("an alarm although no database went back in time", status["got"], said)


def check_observation(observation, report):
    """A plan notes what an operator was promised, and what the operator saw."""
    if observation["seen"] != observation["promised"]:
        report(observation["otherwise"], observation)


def check_secret(secret, paths, report):
    for path in paths:
        if path.is_file() and secret.encode() in path.read_bytes():
            report("a secret was written down", secret, str(path))
