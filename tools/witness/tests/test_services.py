"""An auction that is a service is clean, and each way to spoil it trips its promise."""

import unittest
from unittest.mock import patch

from tests.story import PAYEE, PAYER, SHARED, Outcome, Story
from witness.load import Opening
from witness.wire import Status

LOT, FIRST, LOW, BEST = (bytes([i]) * 32 for i in (10, 11, 12, 13))


def bid(id_: bytes, tokens: int, back: dict[bytes, int]) -> Outcome:
    return Outcome(id_, {PAYER: 2, SHARED: tokens}, back, 2, 2, time_ms=2_000, label=b"lot/1")


class ServicesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(patch("witness.promises_services._CUTS_TO_END", 1))
        self.low = bid(LOW, 50, {SHARED: 50})
        self.low.status, self.low.fault = Status.FAULTED, b"aborted"
        self.best = bid(BEST, 70, {SHARED: 50})
        self.end = Outcome(LOT, {}, {PAYEE: 70, PAYER: 5}, 1, 1, Status.FOLLOW_UP, time_ms=8_000)
        self.story = Story(services={LOT: Opening("OpenAuction", 5_000, 10, PAYEE)}, rules=(6,) * 6)
        opening = Outcome(LOT, {PAYER: 9}, {}, 3, 3, time_ms=2_000, label=b"lot/1")
        self.story.cuts[1] += opening, bid(FIRST, 50, {}), self.low, self.best
        self.story.cuts[2].append(self.end)
        self.story.cuts.append([])
        self.story.times_ms += (13_500,)

    def assert_breaks(self, *promises: str) -> None:
        self.assertEqual(self.story.broken(), set(promises))

    def test_an_honest_auction(self) -> None:
        self.assert_breaks()

    def test_an_abort_that_refunds_the_payer(self) -> None:
        self.low.credits = {PAYER: 50}
        self.assert_breaks("calls-are-atomic")

    def test_an_abort_whose_event_stays(self) -> None:
        self.low.emitters = (LOT + PAYER,)
        self.assert_breaks("calls-are-atomic")

    def test_an_equal_bid_that_leads(self) -> None:
        self.low.status, self.low.fault = Status.EXECUTED, b""
        self.assert_breaks("services-pay-rightly")

    def test_an_old_bid_that_goes_elsewhere(self) -> None:
        self.best.credits = {PAYEE: 50}
        self.assert_breaks("services-pay-rightly")

    def test_an_end_that_refunds_the_winner(self) -> None:
        self.end.credits = {SHARED: 70, PAYER: 5}
        self.assert_breaks("services-pay-rightly")

    def test_an_end_that_keeps_a_deposit(self) -> None:
        self.end.credits[PAYER] -= 1
        self.assert_breaks("services-end-empty")

    def test_an_early_end(self) -> None:
        self.end.time_ms = 4_999
        self.assert_breaks("services-end-empty")

    def test_a_bid_that_runs_after_the_end(self) -> None:
        self.best.time_ms = 5_000
        self.assert_breaks("services-end-empty", "services-pay-rightly")

    def test_a_queued_bid_is_judged_by_when_it_was_final(self) -> None:
        queued = Outcome(BEST, {}, {}, status=Status.RUNNING, time_ms=4_999)
        self.story.cuts[1].insert(1, queued)
        self.best.time_ms = 5_000
        self.assert_breaks()
        queued.time_ms = 5_000
        self.assert_breaks("services-end-empty", "services-pay-rightly")

    def test_an_end_collects_from_no_one_who_pays_fuel(self) -> None:
        self.end.credits[PAYER] += 4
        self.end.debits = {PAYEE: 4}
        self.assert_breaks()
        self.end.debits = {PAYER: 4}
        self.assert_breaks("judged-once")
