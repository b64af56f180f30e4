"""Each test spoils a good run with a real database in one way, and expects the violation."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import Mock, patch

from .databases import rules
from .databases.expected import IMPORTED_COUNT, LEDGER, Expected, Facts, Update
from .databases.faults import Faults
from .databases.verdict import check_entity
from .growth.network import Network
from .test_checker import Checks, commit, lock, part, request, row
from .verdict import Findings

UNKNOWN_DATABASE = {"code": "UNKNOWN_DATABASE", "outcome": "refused"}
OLD = part(IMPORTED_COUNT + 1, "old")


def write(token, value):
    return {"database": "lab", "kind": "write", "token": token, "value": value, "at": 0}


class AuditTest(unittest.TestCase):
    def setUp(self):
        self.facts = Facts("parts")
        self.values = {n: part(n, by) for n, by in zip((2, 3, 4), "abc")}
        self.requests, self.ledger = [], []
        for token, value in self.values.items():
            self.requests.append(commit(10 * token, token, value["by"], self.both(value)))
            self.ledger.append(row(LEDGER, token, value))
        self.writes = [write(*pair) for pair in self.values.items()]
        self.value, self.token = self.values[4], 4

    def both(self, value):
        return {LEDGER: value, "lab": value}

    def violations(self, **others):
        held = [{"database": "lab", "kind": "value", "value": self.value}]
        held += [{"database": "lab", "kind": "token", "token": self.token}]
        self.findings, evidence = Findings(), self.writes + held
        facts = {"lab": self.facts, **others}
        check_entity("hot/1", self.requests, self.ledger, evidence, facts, self.findings)
        return list(self.findings.violations)

    def test_accepts_a_good_run(self):
        self.assertEqual(self.violations(), [])

    def test_rejects_a_repeat(self):
        self.writes.insert(1, self.writes[0])
        self.assertEqual(self.violations(), ["a database applied an update twice or out of order"])

    def test_rejects_a_swap_in_a_table_without_tokens(self):
        self.writes = [write(None, self.values[token]) for token in (3, 2, 4)]
        self.assertIn("a database applied an update twice or out of order", self.violations())

    def test_rejects_a_missed_update(self):
        del self.writes[1]
        self.assertEqual(self.violations(), ["a database missed an update"])

    def test_rejects_a_write_from_nowhere(self):
        self.writes.append(write(5, part(5, "x")))
        self.assertEqual(self.violations(), ["a database applied what no saved update holds"])

    def test_rejects_a_row_that_outlived_its_deletion(self):
        self.requests[2]["body"]["parts"]["lab"] = self.writes[2]["value"] = None
        self.assertEqual(self.violations(), ["a database ended with the wrong value"])

    def test_notes_how_long_an_update_waited(self):
        self.writes[2]["at"] = 60.25
        self.violations()
        self.assertEqual(self.findings.waits, {"lab": [(41, 60)]})

    def test_giving_up_delivers_the_token_and_no_data(self):
        self.facts = Facts("statements", given_up=[["hot/1", 4]])
        self.assertIn("a database applied what no saved update holds", self.violations())
        self.writes, self.value = self.writes[:2], self.values[3]
        self.assertEqual(self.violations(), [])
        self.token = 3
        self.assertEqual(self.violations(), ["a database ended with the wrong token"])

    def test_giving_up_fires_no_trigger_of_the_ready_made_table(self):
        self.facts.given_up = [["hot/1", 4]]
        self.writes[2]["value"] = self.value = self.values[3]
        self.assertEqual(self.violations(), ["a database applied what no saved update holds"])
        del self.writes[2]
        self.assertEqual(self.violations(), [])

    def test_a_grant_must_carry_the_row_to_import(self):
        self.facts.imported = True
        self.requests.append(lock(5, 2, 1, {"lab": OLD}))
        self.assertEqual(self.violations(), [])
        self.requests[-1] = lock(5, 2, 0, {})
        self.assertEqual(self.violations(), ["an empty record hid a row to import"])

    def test_rejects_an_adopted_row_that_came_back(self):
        self.facts.imported = True
        self.writes.insert(0, write(None, OLD))
        self.assertEqual(self.violations(), ["an adopted row was delivered back"])

    def test_rejects_a_wrong_part(self):
        parts = {LEDGER: self.values[4], "lab": self.values[3]}
        self.requests.append(request("read", 50, {"version": 4, "parts": parts}))
        self.assertEqual(self.violations(), ["showed the wrong part"])

    def test_rejects_a_part_of_a_removed_database(self):
        self.facts.removed = (45, 46)
        self.requests.append(request("read", 50, {"version": 4, "parts": self.both(self.value)}))
        self.assertEqual(self.violations(), ["showed a part of a removed database"])

    def test_a_later_database_of_the_same_name_starts_empty(self):
        self.facts.removed = (45, 46)
        self.requests.append(request("read", 50, {"version": 4, "parts": self.both(self.value)}))
        again = Facts("parts", called="lab", added=(47, 48))
        self.assertEqual(self.violations(again=again), ["showed the wrong part"])

    def test_rejects_an_update_after_a_removal(self):
        self.facts.removed = (35, 36)
        self.assertEqual(self.violations(), ["saved an update for a removed database"])

    def test_rejects_a_wrong_refusal(self):
        self.requests.append({**self.requests[2], "sent": 50, "got": 51, "status": 400})
        self.requests[-1]["answer"] = UNKNOWN_DATABASE
        self.assertEqual(self.violations(), ["a listed database was called unknown"])
        self.facts.removed = (45, 46)
        self.assertEqual(self.violations(), ["a saved write was refused after a removal"])


class RestoreTest(unittest.TestCase):
    """Update n is sent at 10 n. The backup has 1, the database had 2, and a resync runs from 35."""

    MISSED = ["a database missed an update"]

    def setUp(self):
        self.facts = Facts("parts", restored=25, resyncing=35, resynced=90)
        self.facts.tokens_until_restored, self.facts.tokens_once_restored = {"a": 2}, {"a": 1}
        self.values = {token: part(token, "a") for token in range(1, 8)}

    def violations(self, times):
        """Takes when each token was applied."""
        expected, found = Expected("a", "lab", self.facts, []), []
        expected.updates = [Update(n, it, 10 * n, 10 * n + 1) for n, it in self.values.items()]
        writes = [{**write(token, self.values[token]), "at": at} for token, at in times.items()]
        rules.check_writes(expected, writes, lambda what, *about: found.append(what))
        return found

    def test_accepts_a_resync_past_what_was_lost_and_what_waited_behind_it(self):
        self.assertEqual(self.violations({1: 11, 4: 45, 5: 51, 6: 61, 7: 71}), [])

    def test_accepts_a_rival_resync_that_had_also_found_it_behind(self):
        self.assertEqual(self.violations({1: 11, 3: 55, 5: 56, 6: 61, 7: 71}), [])

    def test_rejects_skipping_an_update_that_was_only_on_its_way(self):
        self.facts.tokens_until_restored = {"a": 1}
        self.assertEqual(self.violations({1: 11, 4: 45, 5: 51, 6: 61, 7: 71}), self.MISSED)

    def test_rejects_skipping_an_update_that_came_after_the_repair(self):
        self.assertEqual(self.violations({1: 11, 4: 45, 5: 51, 7: 71}), self.MISSED)

    def test_rejects_a_gap_that_was_bridged_before_any_resync(self):
        self.assertEqual(self.violations({1: 11, 3: 31, 4: 41, 5: 51, 6: 61, 7: 71}), self.MISSED)

    def test_rejects_a_gap_that_was_bridged_after_the_resync(self):
        self.facts.resynced = 45
        self.assertEqual(self.violations({1: 11, 5: 51, 6: 61, 7: 71}), self.MISSED)

    def test_rejects_a_gap_that_nothing_ended(self):
        self.assertEqual(self.violations({1: 11}), self.MISSED)

    def test_rejects_a_gap_within_the_backup(self):
        self.assertEqual(self.violations({4: 45, 5: 51, 6: 61, 7: 71}), self.MISSED)

    def test_rejects_a_restore_that_ran_twice(self):
        expected, found = Expected("a", "lab", self.facts, []), []
        expected.updates = [Update(2, None, 20, 21)]
        twice = [{**write(2, None), "at": at} for at in (40, 41)]
        rules.check_writes(expected, twice, lambda what, *about: found.append(what))
        self.assertEqual(found, ["a database applied an update twice or out of order"])

    def test_a_resync_must_not_delete_a_stranger(self):
        self.facts.way, self.facts.tokens_once_restored = "statements", {}
        self.values[3] = None
        later = {4: 42, 5: 51, 6: 61, 7: 71}
        self.assertEqual(self.violations(later), [])
        found = self.violations({3: 36, **later})
        self.assertEqual(found, ["a resync deleted an entity that the database never had"])


class OperatorTest(Checks):
    def check_status(self, facts, **said):
        said = {"name": "lab", "parked": 0, "restore_alarms": [], **said}
        status = {"got": 10, "databases": [said]}
        rules.check_status(status, {"lab": facts}, self.report)
        return self.found

    def test_only_a_rejection_or_a_restore_parks(self):
        self.assertEqual(self.check_status(Facts("parts", rejecting=5), parked=1), [])
        found = self.check_status(Facts("parts", rejecting=15), parked=1)
        self.assertEqual(found, ["parked although nothing was rejected"])

    def test_only_a_restore_raises_the_alarm(self):
        self.assertEqual(self.check_status(Facts("parts", restored=5), restore_alarms=[1]), [])
        found = self.check_status(Facts("parts", rejecting=5), restore_alarms=[1])
        self.assertEqual(found, ["an alarm although no database went back in time"])

    def test_rejects_what_an_operator_was_not_promised(self):
        for seen in (0, 3):
            rules.check_observation({"seen": seen, "promised": 0, "otherwise": seen}, self.report)
        self.assertEqual(self.found, [3])

    def test_finds_a_secret_in_a_binary_file(self):
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "log").write_bytes(b"\xff\0sesame\0")
            for secret in ("sesame", "other"):
                rules.check_secret(secret, Path(folder).glob("**/*"), self.report)
        self.assertEqual(self.found, ["a secret was written down"])


class OverlappingFaultsTest(unittest.TestCase):
    def nft(self, *commands):
        for verb, what, _, _, chain, *rule in (c.split() + [""] for c in commands):
            if (verb, what) == ("add", "rule") and "drop" in rule:
                self.drops.append(chain)
            elif verb == "flush":
                self.drops = [other for other in self.drops if other != chain]

    def test_the_end_of_lost_answers_heals_no_cut(self):
        self.drops = []
        with patch(f"{__package__}.growth.network.nft", self.nft):
            network = Network({"node-1": 7400, "node-2": 7402})
            faults = Faults(Mock(options=Mock(nodes=[], seed=1)), Mock(network=network))
            lose_answers, answer_again = faults.ways_to_break(Mock(port=5432), [])["lose answers"]
            network.drop(["node-1"], ["node-2"])
            cut = list(self.drops)
            lose_answers()
            self.assertGreater(len(self.drops), len(cut))
            answer_again()
        self.assertEqual(self.drops, cut)
