"""A checker is worth only what it rejects. Each test spoils a good history in one way."""

import unittest

from . import answers, departments, lag
from .databases import unknown
from .entity import Entity
from .verdict import Findings

FENCED = {"code": "FENCED", "detail": "Lock again.", "outcome": "refused"}


def part(count, by):
    return {"count": count, "by": by}


def request(kind, sent, answer, status=200, **more):
    times = {"sent": sent, "got": sent + 1}
    return {"kind": kind, "node": "one", "status": status, "answer": answer, **times, **more}


def lock(sent, token, version, parts):
    return request("lock", sent, {"token": token, "version": version, "parts": parts})


def commit(sent, token, write, parts):
    body = {"token": token, "parts": parts}
    return request("commit", sent, {"version": token}, write=write, body=body)


def row(database, token, value):
    return {"database": database, "token": token, "value": value}


class Checks(unittest.TestCase):
    def setUp(self):
        self.found = []

    def report(self, violation, *_evidence):
        self.found.append(violation)


class WaitTest(Checks):
    def judge(self, waiter: dict) -> list[str]:
        """The database's history was still empty at 10."""
        self.found = []
        waiter["body"] = {"wait_for": ["lab"]}
        unapplied = {"lab": lag.Unapplied([{"sent": 10, "applied": 0}], [])}
        rows = [{**row("lab", 1, part(1, "a")), "position": 0}]
        departments.check_waits([waiter], rows, {}, unapplied, self.report)
        return self.found

    def patch(self, sent: int, state: str, delivered: bool) -> list[str]:
        said = {"delivered": delivered, "deliveries": [{"database": "lab", "state": state}]}
        return self.judge(request("patch", sent, {"version": 1, **said}))

    def test_accepts_what_may_be_true(self) -> None:
        self.assertEqual([], self.patch(5, "timed_out", False) + self.patch(15, "applied", True))
        self.assertEqual([], self.judge(lock(15, 2, 1, {})))

    def test_rejects_a_delivery_that_had_not_happened(self) -> None:
        early = ["called delivered before the database had it"]
        self.assertEqual(early, self.patch(5, "applied", True))
        self.assertEqual(early, self.judge(lock(5, 2, 1, {})))
        self.assertEqual(["wrong account of a delivery"], self.patch(15, "timed_out", True))


class EntityTest(Checks):
    def setUp(self):
        super().setUp()
        first = {"lab": part(1, "a"), "billing": part(1, "a")}
        patched = {"version": 3, "parts": {"lab": part(3, "c")}}
        self.first_lock, self.second_lock = lock(0, 1, 0, {}), lock(20, 2, 1, first)
        self.second = commit(30, 2, "b", {"lab": part(2, "b")})
        body = {"parts": {"lab": []}}
        self.patch = request("patch", 40, patched, write="c", body=body, headers={})
        self.read = request("read", 50, {"version": 3, "parts": {**first, "lab": part(3, "c")}})
        self.requests = [self.first_lock, commit(10, 1, "a", first), self.second_lock]
        self.requests += [self.second, self.patch, self.read]
        self.rows = [row("billing", 1, part(1, "a"))]
        self.rows += [row("lab", n, part(n, by)) for n, by in enumerate("abc", start=1)]

    def violations(self):
        Entity(self.requests, self.rows, self.report).check()
        return self.found

    def test_accepts_a_good_history(self):
        self.assertEqual([], self.violations())

    def test_accepts_an_unknown_write_that_was_applied(self):
        self.second.update(status=0, answer={})
        self.assertEqual([], self.violations())

    def test_rejects_unknown_parts_where_nothing_imports(self):
        def violations():
            unknown.check(self.requests, {}, {}, findings := Findings())
            return sum(findings.violations.values())

        self.assertEqual(0, violations())
        self.second.update(status=409, answer={"code": "UNKNOWN_PART"})
        self.second_lock.update(status=409, answer={"code": "UNKNOWN_PART"})
        self.read.update(allows_unknown=True, answer={"unknown_parts": ["lab"]})
        self.assertEqual(3, violations())

    def add_events(self) -> list[dict]:
        """A patch that has nothing but two events. Returns them as the database shows them."""
        shown = [{"type": "charge", "value": {"by": "d", "number": n}} for n in range(2)]
        body = {"parts": {}, "events": [{"database": "billing", **event} for event in shown]}
        saved = {"version": 4, "parts": {}}
        self.requests.append(request("patch", 60, saved, write="d", body=body, headers={}))
        self.requests.append(request("read", 70, {**self.read["answer"], "version": 4}))
        self.rows.append({"database": "billing", "token": 4, "events": shown})
        return shown

    def test_accepts_events_that_leave_the_record_as_it_is(self) -> None:
        self.add_events()
        self.assertEqual([], self.violations())

    def test_rejects_events_that_are_lost_repeated_or_moved(self) -> None:
        for spoil in (
            list.pop,
            list.reverse,
            lambda events: events.append(events[0]),
            lambda events: self.rows[0].update(events=events),
        ):
            self.setUp()
            spoil(self.add_events())
            self.assertEqual(["an event was lost, repeated, changed or moved"], self.violations())

    def test_rejects_a_lost_write(self):
        self.rows.pop()
        self.assertIn("acknowledged but lost", self.violations())
        self.assertIn("showed an update that no database has", self.found)

    def test_rejects_a_write_that_missed_one_database(self):
        self.rows.pop(0)
        self.assertIn("wrong value, or not in all of its databases", self.violations())

    def test_rejects_a_repeated_row(self):
        self.rows.append(self.rows[-1])
        self.assertIn("applied twice or out of order", self.violations())

    def test_a_repeat_may_lack_a_part_only_once_it_is_deleted(self):
        self.requests.append({**self.patch, "sent": 80, "got": 81, "answer": {"version": 3, "parts": {}}})
        self.assertEqual(self.violations(), ["answer differs from what was applied"])
        self.found.clear()
        self.requests += [lock(60, 4, 3, self.read["answer"]["parts"]), commit(70, 4, "d", {"lab": None})]
        self.rows.append(row("lab", 4, None))
        self.assertEqual(self.violations(), [])

    def test_rejects_a_patch_that_ran_twice(self):
        self.rows.append(row("lab", 4, part(4, "c")))
        self.assertIn("one write ran twice", self.violations())

    def test_rejects_a_write_that_nobody_sent(self):
        self.rows.append(row("lab", 4, part(4, "z")))
        self.assertIn("applied but never sent", self.violations())

    def test_rejects_a_refused_write_that_was_applied(self):
        self.second.update(status=409, answer=FENCED)
        self.assertIn("refused but applied", self.violations())

    def test_rejects_a_second_copy_that_was_refused(self):
        self.requests.append({**self.second, "status": 409, "answer": FENCED})
        self.assertIn("both saved and refused", self.violations())

    def test_rejects_a_stale_read(self):
        self.read["answer"] = dict(self.second_lock["answer"])
        self.assertEqual(["stale read or grant"], self.violations())

    def test_rejects_a_read_that_forgot_the_entity(self):
        self.read.update(status=404, answer={})
        self.assertEqual(["stale read or grant"], self.violations())

    def test_rejects_a_read_of_the_wrong_record(self):
        del self.read["answer"]["parts"]["billing"]
        self.assertEqual(["showed the wrong record"], self.violations())

    def test_rejects_a_lock_that_passed_on_before_the_commit_landed(self):
        self.second_lock.update(lock(10.5, 2, 0, {}))
        self.assertIn("lock passed on without the last update", self.violations())

    def test_rejects_a_token_given_twice(self):
        self.requests.append(lock(0, 1, 0, {}))
        self.assertEqual(["token given twice"], self.violations())

    def test_rejects_a_token_that_fell(self):
        parts = self.read["answer"]["parts"]
        self.requests += [lock(60, 9, 3, parts), lock(70, 8, 3, parts)]
        self.assertEqual(["token did not rise"], self.violations())

    def test_rejects_an_ignored_precondition(self):
        self.patch["headers"] = {"If-Match": '"1"'}
        self.assertEqual(["If-Match ignored"], self.violations())

    def test_rejects_a_commit_after_release(self):
        self.requests.append(request("release", 25, {}, body={"token": 2}))
        self.assertEqual(["commit saved after its release"], self.violations())


class CutOffTest(Checks):
    CUTS = [{"targets": ["one"], "from": 10, "to": 20}]

    def test_rejects_a_grant_during_the_cut(self):
        answers.check_cut_off(lock(12, 1, 0, {}), self.CUTS, self.report)
        self.assertEqual(["a cut-off node answered"], self.found)

    def test_accepts_a_grant_that_outlasted_the_cut(self):
        answers.check_cut_off(lock(19.5, 1, 0, {}), self.CUTS, self.report)
        self.assertEqual([], self.found)


class LagTest(Checks):
    def test_rejects_a_backlog_that_status_hides(self):
        said = {"name": "lab", "pending": 1, "oldest_ms": 10}
        status = {"node": "one", "sent": 10, "got": 11, "databases": [said]}
        lag.check_reported("lab", [(1, 30), (2, 30)], [status], self.report)
        self.assertEqual(["pending understated", "oldest_ms understated"], self.found)

    def test_rejects_a_database_that_waits_for_another(self):
        faults = [{"fault": "down", "targets": ["billing"], "from": 0, "to": 30}]
        lag.check_keeping_up("billing", [(1, 30)], faults, self.report)
        self.assertEqual([], self.found)
        lag.check_keeping_up("lab", [(1, 30)], faults, self.report)
        self.assertEqual(["a healthy database fell behind"], self.found)
