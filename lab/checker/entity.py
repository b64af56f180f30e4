"""Checks one entity's requests against what the databases applied for it.

The databases' histories, merged by token, give the entity's true sequence of versions. Everything
that a client was told must fit that sequence.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate

from . import departments
from .outcomes import is_final_refusal, outcome_of


class KnownBy:
    """The highest number that any client had been told before a given time."""

    def __init__(self, told):
        told = sorted(told)
        self.times = [time for time, _ in told]
        self.highest = [0, *accumulate((number for _, number in told), max)]

    def before(self, time):
        return self.highest[bisect_left(self.times, time)]


def version_in(request):
    if request["kind"] == "read" and request["status"] == 404:
        return 0
    return request["answer"].get("version") if request["status"] == 200 else None


class Entity:
    def __init__(self, requests, rows, report):
        self.requests = sorted(requests, key=lambda request: request["sent"])
        self.rows, self.report = rows, report
        self.copies = defaultdict(list)
        for request in self.requests:
            if request["kind"] in ("commit", "patch"):
                self.copies[request["write"]].append(request)
        self.grants = self.answered("lock")
        self.updates = defaultdict(dict)
        for row in rows:
            parts = self.updates[row["token"]]
            if "value" in row:
                parts[row["database"]] = row["value"]
        self.events = departments.events_applied(rows)
        self.versions = [0, *sorted(self.updates)]
        self.records = {0: {}}
        self.write_at, self.token_of = {}, {}
        told = [(request["got"], version_in(request)) for request in self.requests]
        self.version_known = KnownBy(pair for pair in told if pair[1])

    def answered(self, kind):
        return [r for r in self.requests if r["kind"] == kind and r["status"] == 200]

    def check(self):
        self.check_order()
        self.replay()
        for write, copies in self.copies.items():
            self.check_outcome(copies, self.token_of.get(write))
        for request in self.requests:
            if request["kind"] in ("read", "lock") and version_in(request) is not None:
                self.check_view(request)
        self.check_tokens()
        self.check_fencing()

    def check_order(self):
        last = {}
        for row in self.rows:
            before = last.get(row["database"])
            if before and row["token"] <= before["token"]:
                self.report("applied twice or out of order", before, row)
            last[row["database"]] = row

    def replay(self):
        commits = {c[0]["body"].get("token"): write for write, c in self.copies.items()}
        for previous, token in zip(self.versions, self.versions[1:]):
            update, before = self.updates[token], self.records[previous]
            self.records[token] = {k: v for k, v in {**before, **update}.items() if v is not None}
            events = self.events.get(token, {})
            write = commits.get(token) or departments.signer(update, events)
            if write not in self.copies:
                self.report("applied but never sent", token, update)
                continue
            first = self.copies[write][0]
            if write in self.token_of:
                self.report("one write ran twice", self.token_of[write], token, *self.copies[write])
            self.write_at[token], self.token_of[write] = first, token
            if update != expected_update(first, before):
                self.report("wrong value, or not in all of its databases", token, update, first)
            if events != departments.events_sent(first):
                self.report("an event was lost, repeated, changed or moved", token, events, first)
            if "shown" in first and first["shown"] != {"version": previous, "parts": before}:
                self.report("saved on a record that was not the one before it", previous, first)
            if first.get("headers", {}).get("If-Match", f'"{previous}"') != f'"{previous}"':
                self.report("If-Match ignored", previous, token, first)
            if token <= self.version_known.before(first["sent"]):
                self.report("write ordered before one that preceded it", token, first)

    def check_outcome(self, copies, token):
        outcome = outcome_of(copies)
        if outcome == "refused" and token:
            self.report("refused but applied", token, *copies)
        if outcome == "saved" and not token:
            self.report("acknowledged but lost", *copies)
        if outcome == "saved" and any(map(is_final_refusal, copies)):
            self.report("both saved and refused", *copies)
        for copy in copies:
            if copy["status"] == 200 and token:
                expected = {"version": token}
                if copy["kind"] == "patch":
                    expected["parts"] = self.parts_due(copy, token)
                if any(copy["answer"].get(name) != value for name, value in expected.items()):
                    self.report("answer differs from what was applied", expected, copy)
            if copy["status"] == 412 and not self.may_have_moved_on(copy):
                self.report("If-Match refused although it matched", copy)
            if copy["status"] == 422:
                self.report("an identical copy was called reused", *copies)

    def parts_due(self, patch, token):
        """A repeat leaves out the parts that were deleted since."""
        later = [t for t in self.write_at if t > token and self.write_at[t]["sent"] <= patch["got"]]
        return {
            database: value
            for database, value in self.updates[token].items()
            if value is None
            or database in patch["answer"].get("parts", {})
            or all(database in self.records[t] for t in later)
        }

    def may_have_moved_on(self, patch):
        later = bisect_right(self.versions, int(patch["headers"].get("If-Match", "0").strip('"')))
        if later == len(self.versions):
            return False
        return self.write_at.get(self.versions[later], patch)["sent"] <= patch["got"]

    def check_view(self, request):
        version = version_in(request)
        if version < (known := self.version_known.before(request["sent"])):
            self.report("stale read or grant", known, request)
        if version not in self.records:
            self.report("showed an update that no database has", request)
        elif request["answer"].get("parts", {}) != self.records[version]:
            self.report("showed the wrong record", self.records[version], request)
        if self.write_at.get(version, request)["sent"] > request["got"]:
            self.report("showed an update before it was sent", request)

    def check_tokens(self):
        known = KnownBy((grant["got"], grant["answer"]["token"]) for grant in self.grants)
        given = {token: write for token, write in self.write_at.items() if write["kind"] == "patch"}
        for token, patch in given.items():
            if token <= known.before(patch["sent"]):
                self.report("token did not rise", token, patch)
        for grant in self.grants:
            token, version = grant["answer"]["token"], grant["answer"]["version"]
            if token in given:
                self.report("token given twice", given[token], grant)
            given[token] = grant
            if not max(version, known.before(grant["sent"])) < token < 2**53:
                self.report("token did not rise", grant)
            # Holds for unused grants too: once one is given, no older token may still commit.
            latest = self.versions[bisect_left(self.versions, token) - 1]
            if latest != version:
                self.report("lock passed on without the last update", latest, grant)

    def check_fencing(self):
        for reuse in self.answered("reuse"):
            self.report("one token allowed two different commits", reuse)
        for release in self.answered("release"):
            commit = self.write_at.get(release["body"]["token"])
            if commit and commit["sent"] > release["got"]:
                self.report("commit saved after its release", release, commit)


def expected_update(write, record):
    if write["kind"] == "commit":
        return write["body"]["parts"]
    return {
        database: {"count": record.get(database, {}).get("count", 0) + 1, "by": write["write"]}
        for database in write["body"]["parts"]
    }
