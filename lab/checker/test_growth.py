"""The checks of growth, each given something that it must reject."""

import tempfile
import unittest
from pathlib import Path

from .growth import rules
from .record import write_line
from .test_checker import Checks, request
from .verdict import Findings


def shard(start, until, leader="a", voters="abc"):
    owned = {"from": start, "until": until}
    return {"range": owned, "leader": leader, "voters": list(voters), "learners": []}


def node(name, zone="", standing="active"):
    return {"name": name, "zone": zone, "standing": standing}


class StatusTest(Checks):
    def complete(self, *shards):
        status = {"node": "a", "sent": 0, "complete": True, "shards": shards}
        rules.check_complete(status, self.report)
        return len(self.found)

    def test_accepts_ranges_that_cover_every_hash(self):
        self.assertEqual(0, self.complete(shard(9, 2**32), shard(0, 9)))

    def test_rejects_a_complete_report_that_leaves_out_a_child(self):
        self.assertEqual(1, self.complete(shard(0, 5), shard(9, 2**32)))

    def test_rejects_a_complete_report_without_a_leader(self):
        self.assertEqual(1, self.complete(shard(0, 9, leader=None), shard(9, 2**32)))

    def test_rejects_a_voter_on_a_drained_node(self):
        nodes = [node("a"), node("b"), node("c", standing="drained")]
        rules.check_layout({"nodes": nodes, "shards": [shard(0, 1)] * 2}, self.report)
        self.assertIn("balanced, but a shard lacks three voters on active nodes", self.found)

    def test_rejects_two_replicas_in_a_zone(self):
        nodes = [node(name, zone) for name, zone in zip("abcd", "xxyz")]
        rules.check_layout({"nodes": nodes, "shards": [shard(0, 1)] * 4}, self.report)
        self.assertIn("balanced, but two replicas share a zone", self.found)


class PromisesTest(unittest.TestCase):
    HASH = 0xE3069283

    def violations(self, sent, status, window=None, faults=(), ready=(), **more):
        with tempfile.TemporaryDirectory() as folder:
            with (Path(folder) / "promised.jsonl").open("w") as file:
                write_line(file, {"while": "then", "from": 10, "to": 20, **(window or {})})
            with (Path(folder) / "ready.jsonl").open("w") as file:
                for name, at in ready:
                    write_line(file, {"node": name, "at": at})
            promises, findings = rules.Promises(Path(folder), faults), Findings()
        patch = request("patch", sent, {}, status, entity="123456789", headers={}, **more)
        promises.check(patch, findings)
        return list(findings.violations)

    def test_hashes_as_crc32c_does(self):
        self.assertEqual(self.HASH, rules.crc32c(b"123456789"))

    def test_rejects_a_failure_only_within_the_window(self):
        for status in (-1, 0, 503, 504):
            self.assertEqual(["a request failed then"], self.violations(12, status))
            self.assertEqual([], self.violations(22, status))

    def test_rejects_a_failure_only_in_a_range_that_has_a_majority(self):
        self.assertTrue(self.violations(12, 503, {"ranges": [{"from": self.HASH, "until": 2**32}]}))
        self.assertFalse(self.violations(12, 503, {"ranges": [{"from": 0, "until": self.HASH}]}))

    def test_excuses_only_the_node_that_was_told_to_stop(self):
        stop = {"fault": "stop", "from": 11, "to": 15}
        self.assertFalse(self.violations(12, 0, faults=[{**stop, "targets": ["one"]}]))
        self.assertTrue(self.violations(12, 0, faults=[{**stop, "targets": ["two"]}]))

    def test_excuses_only_a_new_nodes_503_before_it_is_first_ready(self):
        self.assertFalse(self.violations(12, 503, ready=[("one", 13)]))
        self.assertTrue(self.violations(14, 503, ready=[("one", 13)]))
        self.assertTrue(self.violations(12, 503, ready=[("two", 13)]))
        for status in (0, 504):
            self.assertTrue(self.violations(12, status, ready=[("one", 13)]))

    def test_rejects_a_lost_receipt(self):
        self.assertEqual(["a receipt was lost"], self.violations(30, 504, first_status=200))
