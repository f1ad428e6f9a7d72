"""Honest deals in the coin are clean, and each planted bug trips their promise."""

import unittest
from base64 import b64encode

from tests.story import PAYER, Outcome, Story
from witness.record import Deal
from witness.wire import Refusal, Status, many, nat

ANN, BOB, COIN = (bytes([i]) * 32 for i in (11, 12, 13))


def moves(debits: dict[bytes, int], paid: dict[bytes, int], minted: int = 0) -> tuple[bytes, ...]:
    sums = [many([purse + nat(n) for purse, n in each.items()]) for each in (debits, paid)]
    text = b64encode(many([COIN + b"".join(sums) + nat(minted) + b"\0"]) + b"\0").rstrip(b"=")
    return tuple(b"moves " + text[at : at + 120] for at in range(0, len(text), 120))


class AssetsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.story = Story(rules=(6,) * 5)
        self.issue = self.deal(1, "issue", BOB, ANN, 99, moves({}, {ANN: 99}, 99))
        self.deal(2, "freeze", ANN, BOB, 1)
        self.payment = self.deal(2, "pay", ANN, BOB, 60, moves({ANN: 60}, {BOB: 60}))
        post = self.deal(2, "post", ANN, BOB, 9, moves({ANN: 9}, {}))
        self.second = self.deal(2, "pay", ANN, BOB, 60)
        self.refuse(self.second, bytes([Refusal.SHORT_OF_ASSET]) + COIN + ANN + bytes([60, 30, 0]))
        self.frozen = self.deal(3, "pay", BOB, ANN, 1)
        self.refuse(self.frozen, bytes([Refusal.FROZEN]) + COIN + BOB)
        self.delivery = Outcome(post.id, status=Status.FOLLOW_UP, notes=moves({}, {ANN: 9}))
        self.story.cuts[2].append(self.delivery)

    def deal(
        self, height: int, kind: str, by: bytes, to: bytes, n: int, notes: tuple[bytes, ...] = ()
    ) -> Outcome:
        id_ = bytes([20 + len(self.story.lines)]) * 32
        drawn = n if kind in ("pay", "post") else 0
        self.story.lines.append(Deal(id_.hex(), kind, by.hex(), to.hex(), n, drawn))
        outcome = Outcome(id_, {PAYER: 1}, {PAYER: 1}, notes=notes)
        self.story.cuts[height - 1].append(outcome)
        return outcome

    def refuse(self, outcome: Outcome, why: bytes) -> None:
        outcome.status, outcome.refusal, outcome.notes = Status.REFUSED, why, ()
        outcome.debits = outcome.credits = {}

    def let_run(self, outcome: Outcome, notes: tuple[bytes, ...]) -> None:
        outcome.status, outcome.refusal, outcome.notes = Status.EXECUTED, b"", notes

    def problems(self) -> str:
        return " ".join(filter(None, self.story.report().findings["assets-move-rightly"]))

    def test_honest_deals(self) -> None:
        self.assertGreater(len(self.story.report().findings["assets-move-rightly"]), 20)
        self.assertEqual(self.problems(), "")

    def test_a_joint_overdraft_that_runs(self) -> None:
        self.let_run(self.second, self.payment.notes)
        self.assertIn("overdrew", self.problems())

    def test_a_draw_on_a_frozen_purse(self) -> None:
        self.let_run(self.frozen, moves({BOB: 1}, {ANN: 1}))
        self.assertIn("drew on a frozen purse", self.problems())

    def test_a_freeze_that_holds_in_its_own_cut(self) -> None:
        self.payment.status = Status.FAULTED
        self.assertIn("went wrongly", self.problems())

    def test_a_timer_that_pays_a_frozen_purse(self) -> None:
        self.delivery.notes = moves({}, {BOB: 9})
        self.assertIn("moved the wrong coins", self.problems())

    def test_a_coin_that_was_never_minted(self) -> None:
        self.issue.notes = moves({}, {ANN: 99}, 98)
        self.assertIn("moved the wrong coins", self.problems())

    def test_a_false_refusal(self) -> None:
        self.refuse(self.payment, bytes([Refusal.FROZEN]) + COIN + ANN)
        self.assertIn("false reason", self.problems())
