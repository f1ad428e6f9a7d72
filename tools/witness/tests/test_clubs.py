"""An honest club is clean, and each planted bug in it trips its promise."""

import unittest
from unittest.mock import patch

from tests.story import PAYER, Outcome, Story
from witness.club import payee
from witness.record import Errand
from witness.wire import Status

END_MS = 7_000


class ClubsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(patch("witness.promises_clubs._CUTS_TO_END", 1))
        self.story = Story(rules=(6,) * 7, times_ms=(0, 1_000, 2_000, 8_000, 13_000, 13_500))
        self.story.cuts.append([])
        club = self.call(1, "open", 0, END_MS)
        self.call(1, "gift", 3)
        self.call(1, "save", 7)
        self.call(1, "stake", 9)
        self.undone = self.call(1, "save", 10)
        self.undone.status, self.undone.fault = Status.FAULTED, b"aborted"
        promise = self.call(1, "promise", 4, 6_000)
        self.call(2, "gift", 8)
        self.sweep = self.call(2, "sweep", 1, sweeper=3)
        self.withdrawal = self.call(2, "withdraw", 1, saver=7)
        self.timer = self.follow_up(promise, promisee=4)
        self.end = self.follow_up(club, winner=9, heir=8)

    def call(self, height: int, kind: str, amount: int, time_ms: int = 0, **paid: int) -> Outcome:
        id_ = bytes([20 + len(self.story.lines)]) * 32
        self.story.lines.append(Errand(id_.hex(), "c", kind, amount, time_ms))
        outcome = Outcome(id_, {PAYER: 20}, paying(paid), time_ms=self.story.times_ms[height])
        self.story.cuts[height - 1].append(outcome)
        return outcome

    def follow_up(self, cause: Outcome, **paid: int) -> Outcome:
        outcome = Outcome(cause.id, {}, paying(paid), status=Status.FOLLOW_UP, time_ms=8_000)
        self.story.cuts[2].append(outcome)
        return outcome

    def problems(self) -> str:
        return " ".join(filter(None, self.story.report().findings["services-work-together"]))

    def test_an_honest_club(self) -> None:
        self.assertGreater(len(self.story.report().findings["services-work-together"]), 10)
        self.assertEqual(self.problems(), "")

    def test_an_abort_that_the_called_service_does_not_undo(self) -> None:
        self.withdrawal.credits = paying({"saver": 17})
        self.assertIn("withdrew or swept the wrong amount", self.problems())

    def test_a_call_that_goes_on_after_its_requirement_fails(self) -> None:
        self.undone.status, self.undone.fault = Status.EXECUTED, b""
        self.assertIn("went wrongly", self.problems())

    def test_a_collect_that_sees_its_own_cut(self) -> None:
        self.sweep.credits = paying({"sweeper": 11})
        self.assertIn("withdrew or swept the wrong amount", self.problems())

    def test_a_queued_call_is_judged_by_when_it_was_final(self) -> None:
        self.withdrawal.time_ms = END_MS
        self.assertIn("went wrongly", self.problems())
        queued = Outcome(self.withdrawal.id, {}, {}, status=Status.RUNNING, time_ms=1_000)
        self.story.cuts[0].append(queued)
        self.assertEqual(self.problems(), "")

    def test_an_early_timer(self) -> None:
        self.timer.time_ms = 5_999
        self.assertIn("paid the promisee early", self.problems())

    def test_a_lost_timer(self) -> None:
        self.timer.credits = {PAYER: 4}
        self.assertIn("'promisee': 4", self.problems())

    def test_an_early_end(self) -> None:
        self.end.time_ms = END_MS - 1
        self.assertIn("paid the heir early", self.problems())

    def test_an_end_that_forgets_the_heir(self) -> None:
        self.end.credits = paying({"winner": 9})
        self.assertIn("'heir': 8", self.problems())


def paying(paid: dict[str, int]) -> dict[bytes, int]:
    return {payee("c", role): tokens for role, tokens in paid.items()}
