"""Honest uses of an account's keys are clean, and each planted bug trips its promise."""

import unittest

from tests.story import PAYEE, PAYER, SHARED, Outcome, Story
from witness.record import KeyChange, KeyUse
from witness.wire import Status

PROMISES = "revoked-keys-do-nothing", "allowances-hold"


class AccountsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.story = Story(times_ms=(0, 1_000, 2_000, 3_000, 13_000))
        self.change(1, 1, "first", "ann")
        self.rival = self.change(1, 1, "first", "ben")
        self.rival.status = Status.FAULTED
        self.payment = self.pay(1, "first", 500)
        self.pay(2, "ann", 500)
        self.pay(2, "bot", 60)
        self.change(3, 2, "ann", "cy")
        self.pay(4, "bot", 99)

    def add(self, height: int, outcome: Outcome) -> str:
        outcome.id = bytes([20 + len(self.story.lines)]) * 32
        self.story.cuts[height - 1].append(outcome)
        return outcome.id.hex()

    def change(self, height: int, number: int, signer: str, owner: str) -> Outcome:
        id_ = self.add(height, outcome := Outcome(b""))
        self.story.lines.append(
            KeyChange(id_, number, signer, owner, "bot", PAYEE.hex(), 100, 10_000)
        )
        return outcome

    def pay(self, height: int, signer: str, tokens: int, to: bytes = PAYEE) -> Outcome:
        id_ = self.add(height, outcome := Outcome(b"", {PAYER: tokens + 1}, {to: tokens}, 1, 1))
        self.story.lines.append(KeyUse(id_, signer, signer == "bot", to.hex(), tokens))
        return outcome

    def problems(self) -> str:
        findings = self.story.report().findings
        return " ".join(it for name in PROMISES for it in findings[name] if it)

    def test_honest_uses(self) -> None:
        self.assertTrue(all(self.story.report().findings[name] for name in PROMISES))
        self.assertEqual(self.problems(), "")

    def test_a_payment_by_a_revoked_key(self) -> None:
        self.pay(2, "first", 1)
        self.assertIn("revoked key", self.problems())

    def test_a_key_that_signs_in_the_cut_that_adds_it(self) -> None:
        self.pay(3, "cy", 1)
        self.assertIn("revoked key", self.problems())

    def test_a_change_by_a_revoked_key(self) -> None:
        self.change(4, 3, "ann", "ben")
        self.assertIn("revoked key", self.problems())

    def test_two_changes_of_one_version(self) -> None:
        self.rival.status = Status.EXECUTED
        self.assertIn("changed old keys", self.problems())

    def test_a_payment_of_another_sum(self) -> None:
        self.payment.credits = {PAYEE: 499, PAYER: 1}
        self.assertIn("another sum", self.problems())

    def test_fuel_that_passes_an_allowance(self) -> None:
        self.pay(3, "bot", 39)
        self.assertIn("passed its allowance", self.problems())

    def test_a_limited_key_that_pays_a_stranger(self) -> None:
        self.pay(3, "bot", 1, SHARED)
        self.assertIn("paid a stranger", self.problems())
