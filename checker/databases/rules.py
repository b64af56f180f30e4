"""The promises about one real database, each as a comparison of the record with the audit."""

from math import inf

from ..entity import version_in


def is_same(write, update):
    return write["value"] == update.value and write["token"] in (None, update.token)


def check_writes(expected, writes, report):
    """Returns (update, write) for each update that the database applied."""
    updates, pairs, missed, place = expected.delivered(), [], [], 0
    where = expected.database, expected.key
    for write in writes:
        found = next((n for n in range(place, len(updates)) if is_same(write, updates[n])), None)
        if found is not None:
            missed += updates[place:found]
            pairs.append((updates[found], write))
            place = found + 1
        elif any(is_same(write, update) for update in updates):
            report("a database applied an update twice or out of order", *where, write)
        elif expected.first and write["value"] == expected.first:
            report("an adopted row was delivered back", *where, write)
        else:
            report("a database applied what no saved update holds", *where, write)
    if not expected.facts.discarded:
        missed += updates[place:]
    if missed and not were_lost_by_a_restore(missed, expected):
        report("a database missed an update", *where, missed[0], missed[-1])
    return pairs


def were_lost_by_a_restore(missed, expected):
    """Resync skips updates, but only of an entity that the backup had left behind."""
    facts = expected.facts
    held = facts.tokens_once_restored.get(expected.key, 0)
    behind = any(u.token > held and u.sent < facts.restored < inf for u in expected.updates)
    return behind and missed[0].token > held and missed[-1].sent < facts.resynced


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
