import asyncio
import unittest
from collections.abc import Callable
from unittest import mock

from fencepost import RefusedError
from fencepost._budget import RetryBudget

from .scripted import HANG_UP, ScriptedTest, refused, saved

VISIT = {"billing": [{"op": "increment", "path": "/visits", "value": 1}]}


class Budget(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.ticks: list[Callable[[], None]] = []
        self.budget = RetryBudget(self.ticks.append)
        self.turns = [self.budget.ask() for _ in range(100)]

    def sent(self) -> int:
        return sum(turn.done() and not turn.cancelled() for turn in self.turns)

    async def test_while_all_are_turned_away_one_asks_for_each_tick(self) -> None:
        self.assertEqual(self.sent(), 8)
        for _ in range(10):
            self.ticks.pop()()
            self.turns.append(self.budget.ask())
        self.assertEqual(self.sent(), 18)

    async def test_successes_earn_a_little_more_than_themselves(self) -> None:
        for _ in range(16):
            self.budget.served()
        self.assertEqual(self.sent(), 8 + 18)

    async def test_calls_that_get_no_answer_do_not_hold_the_rest_back_for_long(self) -> None:
        for _ in range(7):
            self.ticks.pop()()
        self.assertEqual(self.sent(), 100)

    async def test_the_newest_call_that_still_waits_goes_first(self) -> None:
        self.turns[-1].cancel()
        self.budget.served()
        self.assertEqual([turn.done() for turn in self.turns[-3:-1]], [False, True])


class SpentBudget(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(mock.patch.object(RetryBudget, "ask", self.never))

    def never(self) -> asyncio.Future[None]:
        self.clock.monotonic.return_value += 1000
        return asyncio.get_running_loop().create_future()

    def test_new_work_is_sent_three_times_and_then_waits(self) -> None:
        self.script["patch"] = [*[refused("BUSY")] * 3, saved(1)]
        self.assertRaisesRegex(RefusedError, "BUSY", self.client.patch, "k", VISIT)
        self.assertEqual(len(self.bodies["patch"]), 3)

    def test_a_write_in_doubt_is_still_settled(self) -> None:
        self.script["patch"] = [HANG_UP, *[refused("BUSY")] * 4, saved(1)]
        self.assertEqual(self.client.patch("k", VISIT).version, 1)
