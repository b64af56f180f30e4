import socket
import subprocess
import sys
import threading
import time
from collections import OrderedDict
from contextlib import suppress
from decimal import Decimal
from functools import partial
from http import HTTPMethod, HTTPStatus
from typing import Any

from fencepost import Change, EntityRecord, Event, Fencepost, RefusedError, UnknownOutcomeError, UnknownPartError, UpdateResult

from .scripted import FREEZE, HANG_UP, STAY_SILENT, ScriptedTest, grant, refused, saved

VISIT = {"billing": [{"op": "increment", "path": "/visits", "value": 1}]}
DOUBTS = [HANG_UP, (504, {"outcome": "unknown", "code": "OUTCOME_UNKNOWN"}), (502, b"<html>"), (200, {}), (307, {})]


class Outcomes(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.runs = 0
        self.script["lock"] = [grant(1), grant(2)]

    def visit(self, record: EntityRecord) -> dict[str, int]:
        self.runs += 1
        return {"billing": record.part("billing", 0) + 1}

    def test_a_commit_in_doubt_is_repeated_unchanged_on_another_node(self) -> None:
        self.script["commit"] = [*DOUBTS, refused("BUSY"), saved(7), saved(1)]
        self.assertEqual(self.client.update("k", self.visit), UpdateResult(1, True))
        self.assertEqual(self.bodies["commit"], [b'{"token":1,"parts":{"billing":1}}'] * 8)
        self.assertNotEqual(self.ports["commit"][0], self.ports["commit"][1])
        self.assertEqual((self.runs, self.bodies["redirected"]), (1, []))

    def test_the_refusal_of_one_copy_does_not_settle_another(self) -> None:
        for doubt in DOUBTS:
            for code in ("BUSY", "NO_QUORUM", "FORBIDDEN", "INVALID"):
                self.runs = 0
                self.script["commit"] = [doubt, self.too_late(refused(code))]
                self.assertRaises(UnknownOutcomeError, self.client.update, "k", self.visit)
                self.assertEqual(self.runs, 1)
                self.script["patch"] = [doubt, self.too_late(refused(code))]
                self.assertRaises(UnknownOutcomeError, self.client.patch, "k", VISIT)

    def test_only_a_fenced_commit_runs_the_function_again(self) -> None:
        self.script["commit"] = [HANG_UP, refused("FENCED"), saved(2), HANG_UP, refused("BACKLOG_FULL")]
        self.assertEqual((self.client.update("k", self.visit).version, self.runs), (2, 2))
        self.assertRaisesRegex(RefusedError, "BACKLOG_FULL", self.client.update, "k", self.visit)
        self.assertEqual(self.runs, 3)

    def test_each_lock_and_write_names_its_actor(self) -> None:
        self.script["commit"] = self.script["patch"] = [saved(1)]
        self.client.update("k", self.visit, actor="ann")
        self.client.patch("k", VISIT, actor="bob")
        self.assertEqual([self.actors[kind] for kind in ("lock", "commit", "patch")], ["ann", "ann", "bob"])
        self.assertRaises(ValueError, self.client.get, "k", actor="a\nb")

    def test_a_call_that_is_short_of_time_goes_to_the_back_under_the_same_name(self) -> None:
        def timed_out() -> object:
            self.clock.monotonic.return_value += 28
            return refused("LOCK_TIMEOUT")

        def long_turn(_: object) -> dict[str, object]:
            self.clock.monotonic.return_value += 5
            return {}

        self.script.update(lock=[grant(1), timed_out, grant(2)], commit=[saved(2)])
        self.client.update("k", long_turn)
        self.client.update("k", self.visit)
        self.assertEqual([lock["wait_ms"] for lock in self.sent("lock") if lock["wait_ms"]], [30_000, 28_000, 2_000])
        self.assertEqual(len(set(self.client_names) - {None}), 1)

    def test_each_patch_has_one_key_for_all_its_copies(self) -> None:
        self.script["patch"] = [HANG_UP, saved(1)]
        self.client.patch("k", VISIT)
        self.client.patch("k", VISIT)
        first, repeat, second = self.keys[0], self.keys[1], self.keys[2]
        self.assertTrue(first and first == repeat != second)

    def test_made_up_keys_are_dated_once_a_node_has_told_the_time(self) -> None:
        outdated = 400, {"outcome": "refused", "code": "TOO_OLD", "log_time_ms": 9_000_000}
        self.script["patch"] = [(200, {"version": 1, "parts": {}, "log_time_ms": 5_000_000}), outdated, saved(2)]
        self.client.patch("k", VISIT)
        self.assertEqual(self.client.patch("k", VISIT).version, 2)
        self.assertEqual([str(key)[:10] for key in self.keys], ["write-id::", "write-id:5", "write-id:9"])

        self.script["patch"] = [HANG_UP, outdated, self.too_late(outdated)]
        self.assertRaises(UnknownOutcomeError, self.client.patch, "k", VISIT)
        self.assertEqual(len(set(self.keys[3:])), 1, "A patch in doubt took another key")

    def test_once_shards_differ_in_their_time_a_patch_asks_its_own_first(self) -> None:
        early, late = ((400, {"outcome": "refused", "code": "TOO_OLD", "log_time_ms": n * 10**7}) for n in (1, 9))
        self.script["patch"] = [early, saved(1), late, saved(2), HANG_UP, early, HANG_UP, saved(3)]
        self.assertEqual([self.client.patch(key, VISIT).version for key in "aba"], [1, 2, 3])
        self.assertEqual(self.keys[4:6], [f"write-id:{10**15}:{'0' * 32}"] * 2)
        self.assertRegex(str(self.keys[6]), r"^write-id:1\d{7}:")
        self.assertEqual(self.keys[7:], [self.keys[6]])

    def test_a_patch_without_a_key_is_not_repeated_once_it_may_have_arrived(self) -> None:
        self.script["patch"] = [refused("BUSY"), HANG_UP, saved(1)]
        self.assertRaises(UnknownOutcomeError, self.client.patch, "k", VISIT, idempotency_key=False)
        self.assertEqual(self.keys, [None, None])

    def test_a_patch_with_the_callers_key_is_unknown_without_its_receipt(self) -> None:
        self.script["patch"] = [self.too_late(refused("BUSY"))]
        self.assertRaisesRegex(RefusedError, "BUSY", self.client.patch, "k", VISIT)
        self.assertRaises(UnknownOutcomeError, self.client.patch, "k", VISIT, idempotency_key="mine")
        self.script["patch"] = [refused("FORBIDDEN")]
        self.assertRaisesRegex(RefusedError, "FORBIDDEN", self.client.patch, "k", VISIT)
        self.assertRaises(UnknownOutcomeError, self.client.patch, "k", VISIT, idempotency_key="mine")

    def test_a_patch_shows_no_unknown_part_as_absent(self) -> None:
        answer = {"version": 1, "parts": {"a": 1}, "only": ["a", "absent", "away"], "unknown_parts": ["away"]}
        self.script["patch"] = [(200, answer)]
        parts = self.client.patch("k", VISIT, only=["a", "absent", "away", "left out"]).parts
        self.assertEqual((parts["a"], parts.get("absent")), (1, None))
        self.assertRaises(UnknownPartError, parts.get, "away")
        self.assertRaises(UnknownPartError, parts.get, "left out")
        self.assertRaises(UnknownPartError, dict, parts)

    def test_a_failure_to_connect_leaves_no_doubt(self) -> None:
        closed = self.enterContext(socket.socket())
        closed.bind(("127.0.0.1", 0))
        self.script["patch"] = [refused("BUSY"), saved(1)]
        with Fencepost([self.nodes[0], f"127.0.0.1:{closed.getsockname()[1]}"], silence_ms=60_000) as client:
            self.assertEqual(client.patch("k", VISIT, idempotency_key=False).version, 1)

    def test_no_copy_is_sent_after_the_machine_has_slept(self) -> None:
        def sleep_a_day() -> str:
            self.clock.time.return_value += 86_400
            return HANG_UP

        self.script["patch"] = [sleep_a_day, saved(1)]
        self.assertRaises(UnknownOutcomeError, self.client.patch, "k", VISIT)

    def test_a_frozen_node_and_a_dead_connection_are_left(self) -> None:
        self.script["lock"] = [FREEZE, STAY_SILENT, grant(1)]
        self.script["commit"] = [STAY_SILENT, saved(1)]
        with Fencepost(self.nodes, silence_ms=200) as client:
            self.assertEqual((client.update("k", self.visit).version, self.runs), (1, 1))

    def test_short_calls_together_leave_a_frozen_node(self) -> None:
        self.clock.monotonic.side_effect = time.monotonic
        self.script["patch"] = [FREEZE, saved(1)]
        with Fencepost(self.nodes, silence_ms=1000) as client:
            for _ in range(200):
                with suppress(UnknownOutcomeError, RefusedError):
                    self.assertEqual(client.patch("k", VISIT, timeout_ms=200).version, 1)
                    return
        self.fail("The client stayed with the frozen node.")

    def test_a_patch_keeps_its_place_in_line(self) -> None:
        copies_by_key: dict[Any, int] = {None: 3, False: 1}
        for key, copies in copies_by_key.items():
            self.keys.clear()
            self.bodies.clear()
            self.script["patch"] = [partial(self.saved_after_a_long_wait, copies), STAY_SILENT]
            with Fencepost(self.nodes, silence_ms=1000) as client:
                self.assertEqual(client.patch("k", VISIT, idempotency_key=key).version, 1)

    def saved_after_a_long_wait(self, copies: int) -> object:
        while (len(self.keys) < copies or len(self.bodies["readyz"]) < 12) and not self.ended.wait(0.01):
            pass
        return saved(1)

    def test_the_deepest_json_that_the_nodes_take_is_read_and_written(self) -> None:
        for parts in (b'{"a":' * 999 + b"1" + b"}" * 999, b'{"a":%s}' % (b"[" * 998 + b"]" * 998)):
            granted = b'{"token":1,"lease_ms":60000,"version":0,"parts":%s}' % parts
            self.script["lock"] = [(200, granted), refused("INVALID")]
            self.script["commit"] = [saved(1)]
            self.client.update("k", EntityRecord.parts)
            self.assertEqual(self.bodies["commit"][-1], b'{"token":1,"parts":%s}' % parts)

    def test_names_are_looked_up_after_the_main_thread_has_ended(self) -> None:
        self.script["patch"] = [saved(7)]
        program = f"""if True:
            import threading, fencepost
            client = fencepost.Fencepost("{self.nodes[0].replace("127.0.0.1", "localhost")}")
            def work():
                threading.main_thread().join()
                print(client.patch("k", {VISIT}).version)
            threading.Thread(target=work).start()"""
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program]), b"7\n")

    def test_the_lease_is_renewed_while_the_function_runs(self) -> None:
        renewed = threading.Event()

        def renew() -> object:
            renewed.set()
            return 200, {}

        self.script.update(lock=[grant(1, lease_ms=30)], renew=[(200, {}), HANG_UP, renew], commit=[saved(1)])
        self.client.update("k", lambda _: {"billing": renewed.wait(60)})
        self.assertEqual(self.sent("commit"), [{"token": 1, "parts": {"billing": True}}])

    def test_a_function_that_writes_nothing_or_fails_releases_the_lock(self) -> None:
        self.assertEqual(self.client.update("k", lambda _: {}), UpdateResult(0, False))
        self.assertRaises(ZeroDivisionError, self.client.update, "k", lambda _: 1 // 0)
        not_json: list[Any] = [None, {"a": float("nan")}, {"a": Decimal("Infinity")}, {"a": {1: 2}}, {"a": {1}}]
        for change in not_json:
            self.assertRaises((TypeError, ValueError), self.client.update, "k", lambda _: change)
        self.client.close()
        self.assertEqual((len(self.sent("release")), self.sent("commit")), (7, []))

    def test_an_unknown_part_is_neither_read_nor_written(self) -> None:
        unknown = grant(1, unknown_parts=["billing"])
        for decide in (self.visit, lambda _: {"billing": 1}, lambda _: Change(events=[Event("billing", "charge", 1)])):
            self.script["lock"] = [unknown, refused("LOCK_TIMEOUT")]
            self.assertRaisesRegex(RefusedError, "BUSY.*billing", self.client.update, "k", decide)
        self.script.update(lock=[unknown, grant(2, parts={"billing": 4})], commit=[saved(2)])
        self.client.update("k", self.visit)
        self.assertEqual(self.sent("commit"), [{"token": 2, "parts": {"billing": 5}}])

    def test_numbers_and_text_are_written_back_as_they_came(self) -> None:
        parts = f'{{"a":[12.50,9007199254740993,1e400,0.0000001,-0,{"9" * 5000},true,"é\\ud800"]}}'.encode()
        self.script["lock"] = [(200, b'{"token":1,"lease_ms":60000,"version":0,"parts":%s}' % parts)]
        self.script["commit"] = [saved(1)]
        self.client.update("k", EntityRecord.parts)
        self.assertEqual(self.bodies["commit"], [b'{"token":1,"parts":%s}' % parts])

    def test_subclasses_are_written_as_the_values_that_they_are(self) -> None:
        part = OrderedDict(status=HTTPStatus.OK, verb=HTTPMethod.GET, doses=(0.5, Decimal("1.0"), False, None))
        self.script["commit"] = [saved(1)]
        self.client.update("k", lambda _: {"a": part})
        written = b'{"a":{"status":200,"verb":"GET","doses":[0.5,1.0,false,null]}}'
        self.assertEqual(self.bodies["commit"], [b'{"token":1,"parts":%s}' % written])

    def test_waits_name_their_databases_and_a_timeout_is_no_refusal(self) -> None:
        self.client.update("k", lambda _: {}, lock_after_delivery=["lab"])
        self.assertEqual(self.sent("lock")[0]["wait_for"], ["lab"])
        self.script["await"] = [self.too_late(refused("NO_QUORUM"))]
        self.assertEqual(self.client.await_delivery("k", 1, ["lab"]).deliveries[0].state, "timed_out")

    def test_bad_arguments_send_nothing(self) -> None:
        for key in ("", "..", "\ud800"):
            self.assertRaisesRegex(RefusedError, "INVALID", self.client.get, key)
        for key in ("", " a", "a\n", "é"):
            self.assertRaises(ValueError, self.client.patch, "k", VISIT, idempotency_key=key)
        for address in ("", f"{self.nodes[0]}/path", f"user:password@{self.nodes[0]}"):
            self.assertRaises(ValueError, Fencepost, address)
        self.assertRaises(ValueError, Fencepost, f"http://{self.nodes[0]}", tls="folder")
        self.assertEqual(self.bodies, {})
