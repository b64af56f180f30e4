"""Bad histories of Java callers, sick disks and unknown parts, which the trials must reject."""

import unittest
from collections import defaultdict

from .databases import rules
from .databases.expected import LEDGER, Facts
from .databases.verdict import check_entity
from .trials import calls, serving
from .verdict import Findings

ENTITY = "hot/1"


def part(count, by):
    return {"count": count, "by": by}


def run(at, version, shown, decision, written=None, number=0, unknown=()):
    shown = {LEDGER: shown} if shown else {}
    unknown = dict.fromkeys(unknown, "UnknownPartException")
    more = {"decision": decision, "written": {LEDGER: written or part(99, "x")}, "unknown": unknown}
    return {"run": number, "at": at, "version": version, "shown": shown, "preview": False, **more}


def call(name, sent, outcome, *runs, **more):
    flags = {"api": "update", "hasty": False, "overlapped": False, "entity": ENTITY}
    times = {"sent": sent, "got": sent + 5, "lock_first": False}
    return {"call": name, "outcome": outcome, "runs": list(runs), **flags, **times, **more}


def row(token, value):
    return {"database": LEDGER, "token": token, "value": value}


class History(unittest.TestCase):
    """Two updates, and then a call that changes nothing."""

    def setUp(self):
        self.one, self.two = part(1, "a.0"), part(2, "b.0")
        self.first = call("a", 0, "saved", run(1, 0, None, "write", self.one), version=5)
        self.second = call("b", 10, "saved", run(11, 5, self.one, "write", self.two), version=7)
        self.last = call("c", 20, "unchanged", run(21, 7, self.two, "nothing"), version=7)
        self.rows, self.requests, self.facts = [row(5, self.one), row(7, self.two)], [], {}
        self.evidence = []

    def violations(self):
        findings, requests = Findings(), list(self.requests)
        for one in (self.first, self.second, self.last):
            calls.check_call(one, findings.report)
            requests += calls.as_requests(one, "java0")
        check_entity(ENTITY, requests, self.rows, self.evidence, self.facts, findings)
        return list(findings.violations)


class CallersTest(History):
    def test_accepts_a_good_history(self):
        self.assertEqual([], self.violations())

    def test_accepts_a_run_on_a_preview_that_was_never_saved_if_it_runs_again(self):
        again = run(22, 7, self.two, "nothing", number=1)
        self.last["runs"] = [run(21, 8, part(3, "ghost"), "throw"), again]
        self.assertEqual([], self.violations())

    def test_accepts_an_old_record_that_was_the_latest_when_the_call_began(self):
        self.last = call("c", 12, "threw", run(13, 5, self.one, "throw"), run=0, got=30)
        self.assertEqual([], self.violations())

    def test_rejects_all_that_is_learned_from_a_stale_record(self):
        for outcome, decision, more in (
            ("unchanged", "nothing", {"version": 5}),
            ("threw", "throw", {"run": 0}),
            ("refused", "invalid", {"code": "UNKNOWN_DATABASE"}),
        ):
            self.last = call("c", 20, outcome, run(21, 5, self.one, decision), **more)
            self.assertEqual(["stale read or grant"], self.violations())

    def test_rejects_an_exception_that_rests_on_a_preview_that_was_never_saved(self):
        self.last = call("c", 20, "threw", run(21, 8, part(3, "ghost"), "throw"), run=0)
        self.assertEqual(["showed an update that no database has"], self.violations())

    def test_rejects_a_fresh_version_for_a_decision_on_a_stale_record(self):
        self.last["runs"] = [run(21, 5, self.one, "nothing")]
        self.assertEqual(["showed the wrong record"], self.violations())

    def test_rejects_a_write_on_a_preview_that_was_never_saved_although_its_count_fits(self):
        self.second["runs"] = [run(11, 6, part(1, "ghost"), "write", self.two)]
        self.assertEqual(["saved on a record that was not the one before it"], self.violations())

    def test_rejects_a_function_that_ran_again_although_its_write_was_saved(self):
        self.second["runs"].append(run(12, 7, self.two, "nothing", number=1))
        self.second["outcome"] = "unchanged"
        self.assertEqual(["refused but applied"], self.violations())

    def test_rejects_a_refusal_of_what_was_saved(self):
        self.second.update(outcome="refused", code="LOCK_TIMEOUT")
        self.assertEqual(["refused but applied"], self.violations())

    def test_accepts_an_unknown_outcome_of_what_was_saved(self):
        self.second.update(outcome="unknown")
        self.assertEqual([], self.violations())

    def test_rejects_a_saved_update_that_a_power_loss_took(self):
        self.rows.pop()
        self.assertIn("acknowledged but lost", self.violations())

    def test_rejects_an_exception_of_an_earlier_run(self):
        runs = run(21, 5, self.one, "throw"), run(22, 7, self.two, "throw", number=1)
        self.last = call("c", 20, "threw", *runs, run=0)
        self.assertEqual(["a Java call's answer is not that of its last run"], self.violations())

    def test_rejects_a_preview_for_a_caller_that_locks_first(self):
        self.last["runs"][0]["preview"] = True
        self.assertEqual([], self.violations())
        self.last["lock_first"] = True
        self.assertEqual(["a preview where the lock was promised"], self.violations())

    def test_rejects_runs_that_overlap(self):
        self.last["overlapped"] = True
        self.assertEqual(["two runs of one call overlapped"], self.violations())

    def test_rejects_an_empty_commit_under_a_grant_that_was_overtaken(self):
        held = run(7, 5, self.one, "nothing")
        self.last = call("c", 6, "unchanged", held, api="lock", token=6, version=5, got=30)
        self.assertEqual([], self.violations())
        held["at"] = 20
        self.assertEqual(["stale read or grant"], self.violations())


class UnknownPartsTest(History):
    """The database has a row for the entity, and was away for all three calls."""

    def setUp(self):
        super().setUp()
        self.facts = {"lab": Facts("columns", imported=True)}
        self.evidence = [{"database": "lab", "kind": "value", "value": part(1_000_001, "old")}]
        for one in (self.first, self.second, self.last):
            one["runs"][0]["unknown"] = {"lab": "UnknownPartException"}

    def test_accepts_a_good_history(self):
        self.assertEqual([], self.violations())

    def test_rejects_a_record_that_looks_complete(self):
        self.last["runs"][0]["unknown"] = {}
        self.assertEqual(["an empty record hid a row to import"], self.violations())

    def test_rejects_a_write_of_an_unknown_part(self):
        self.second["runs"][0]["written"]["lab"] = part(1, "b.0")
        self.assertIn("saved a part that it did not know", self.violations())

    def test_rejects_unknown_parts_for_a_caller_that_did_not_ask(self):
        [read] = calls.as_requests(self.last, "node-1")
        self.requests.append({**read, "allows_unknown": False})
        self.assertEqual(["unknown parts for a caller that did not allow them"], self.violations())

    def test_rejects_an_unknown_part_of_a_database_that_is_not_importing(self):
        self.last["runs"][0]["unknown"]["billing"] = "UnknownPartException"
        self.assertEqual(["a known part was called unknown"], self.violations())


class ServingTest(unittest.TestCase):
    def setUp(self):
        self.window = {"from": 0, "to": 20, "nodes": ["a", "b"], "shards": [0, 1], "while": "ill"}
        self.probes = [
            {"node": node, "shard": shard, "sent": at, "got": at + 0.1, "status": 200}
            for node in "ab"
            for shard in (0, 1)
            for at in range(4, 20)
        ]
        self.found = defaultdict(list)

    def report(self, violation, *evidence):
        self.found[violation].append(evidence)

    def violations(self):
        serving.check_window(self.window, self.probes, self.report)
        return list(self.found)

    def test_accepts_failures_in_the_first_seconds_and_at_the_sick_node(self):
        self.probes.append({**self.probes[0], "sent": 1, "status": 503})
        self.probes.append({**self.probes[9], "node": "c", "status": 503})
        self.assertEqual([], self.violations())

    def test_rejects_one_shard_that_is_served_late_at_one_node(self):
        self.probes.pop(0)
        self.assertEqual(["a shard was not served within 5 s ill"], self.violations())

    def test_rejects_a_shard_that_stops_later(self):
        del self.probes[-7:]
        self.assertEqual(["a shard was not served within 5 s ill"], self.violations())

    def test_rejects_a_refusal_after_the_first_seconds(self):
        self.probes[9]["status"] = 429
        self.assertEqual(["a request failed ill"], self.violations())

    def test_rejects_a_write_that_is_saved_while_two_disks_hang(self):
        serving.check_unsynced({"from": 0, "to": 5}, self.probes, self.report)
        self.assertEqual(["saved without a sync on a majority"], list(self.found))

    def test_rejects_a_java_call_that_stays_with_the_sick_node(self):
        calls.check_served(call("a", 0, "saved", got=9), [], [self.window], self.report)
        self.assertEqual([], list(self.found))
        calls.check_served(call("a", 0, "saved", got=11), [], [self.window], self.report)
        self.assertEqual(["a Java call was held up ill"], list(self.found))

    def test_rejects_a_java_call_that_starves(self):
        starved = call("a", 0, "refused", code="LOCK_TIMEOUT", got=30)
        calls.check_served(starved, [{"from": 2, "to": 20}], [], self.report)
        self.assertEqual([], list(self.found))
        calls.check_served(starved, [{"from": 2, "to": 5}], [], self.report)
        self.assertEqual(["a Java call failed with no fault to excuse it"], list(self.found))

    def test_rejects_a_trigger_that_fires_twice_for_a_poisoned_entity(self):
        write = {"database": "lab", "kind": "write", "token": 3, "value": part(1, "a")}
        rules.check_once([write, {**write, "token": 4}], self.report)
        self.assertEqual([], list(self.found))
        rules.check_once([write, {**write, "value": None}], self.report)
        self.assertEqual(["a database applied an update twice or out of order"], list(self.found))
