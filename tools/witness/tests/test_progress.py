"""Each bound on progress holds just inside its edge, and breaks just past it."""

import math
import unittest
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

from tests.story import PAYEE, PAYER, SHARED, Story, metrics, transfer
from witness import promises_progress as progress
from witness.evidence import Evidence
from witness.leaders import TERM_VIEWS, Rota
from witness.load import Load, Wait
from witness.record import Closing, Fault, Header, Line, Payment
from witness.report import Report

VALIDATORS = 4
START_MS, END_MS, READY_MS = 0, 20_000, 25_000
PROBED_MS = 35_000
CHECKS = {"progress-resumes", "waits-recover", "serves-again"}


@dataclass
class Outage:
    """Validator 3 is paused. It is given several terms in a row to stand for several victims."""

    fault: Fault = field(default_factory=lambda: Fault("pause", START_MS, END_MS, [3]))
    silences: list[tuple[int, int]] = field(default_factory=list)
    """Apart from these, a receipt comes each second."""
    leaders: list[int] = field(default_factory=lambda: [0, 1, 2])
    terms: dict[int, int] = field(default_factory=dict)
    """From when which term was seen."""
    ready_ms: int = READY_MS
    waits: list[Wait] = field(default_factory=list)
    lines: list[Line] = field(default_factory=list)

    def evidence(self) -> Evidence:
        usual = {*range(1_000, PROBED_MS, 1_000), *(ms for s in self.silences for ms in s)}
        times_ms = sorted(ms for ms in usual if not any(a < ms < b for a, b in self.silences))
        story = Story(
            [[transfer(bytes([at]) * 32, 1)] for at in range(len(times_ms))], (0, *times_ms)
        )
        lines: list[Line] = [Header(VALIDATORS, leaders=self.leaders), self.fault, metrics(-1)]
        for height, got_ms in enumerate(times_ms, start=1):
            receipt = story.receipt(0, got_ms, height)
            lines += [payment(receipt.subject, got_ms - 400), receipt]
        lines += [metrics(at_ms, term * TERM_VIEWS) for at_ms, term in self.terms.items()]
        lines += [story.status(each, self.ready_ms, 1) for each in range(VALIDATORS)]
        return Evidence.of(lines + self.lines, Load(waits=self.waits))

    def broken(self) -> set[str]:
        return Report(self.evidence()).broken() & CHECKS


def payment(id_: str, signed_ms: int) -> Payment:
    return Payment(id_, signed_ms, PAYER.hex(), SHARED.hex(), PAYEE.hex(), 1)


def waits(scheduled_ms: int, waits_ms: Iterable[float]) -> list[Wait]:
    return [Wait(scheduled_ms, wait_ms) for wait_ms in waits_ms]


class SilenceTest(unittest.TestCase):
    def assert_edge(self, outage: Outage, from_ms: int, due_ms: int) -> None:
        for until_ms, broken in ((due_ms - 1, set()), (due_ms, {"progress-resumes"})):
            silences = [*outage.silences, (from_ms, until_ms)]
            self.assertEqual(replace(outage, silences=silences).broken(), broken, silences)

    def test_finality_resumes_in_five_seconds(self) -> None:
        self.assert_edge(Outage(), START_MS, 5_000)

    def test_an_early_burst_neither_shortens_those_five_seconds_nor_adds_to_them(self) -> None:
        self.assert_edge(Outage(), 1_000, 5_000)

    def test_a_later_silence_has_two_seconds(self) -> None:
        self.assert_edge(Outage(), 9_000, 11_000)

    def test_one_burst_and_then_nothing_until_the_victims_wake(self) -> None:
        outage = Outage(silences=[(START_MS, 4_000), (4_000, END_MS + 500)])
        self.assertEqual(outage.broken(), {"progress-resumes"})
        row = Report(outage.evidence()).text().splitlines()[1].split()
        self.assertEqual(row[:6], ["pause", "20000", "0/0", "4000", "16500", "16500"])

    def test_the_victims_return_must_not_stall_the_rest(self) -> None:
        for from_ms in (21_000, READY_MS - 1_000, READY_MS + 3_000):
            self.assert_edge(Outage(), from_ms, from_ms + 2_000)

    def test_no_one_answers_for_the_time_in_which_the_history_is_read(self) -> None:
        outage = Outage(silences=[(27_000, 33_000)])
        self.assertEqual(outage.broken(), {"progress-resumes"})
        self.assertEqual(replace(outage, lines=[Closing(27_500)]).broken(), set())

    def test_the_next_fault_answers_for_its_own_silence(self) -> None:
        blackout = Fault("blackout", 21_000, 23_000, list(range(VALIDATORS)))
        self.assertEqual(Outage(silences=[(21_000, 24_000)], lines=[blackout]).broken(), set())

    def test_a_short_fault_is_bounded_too(self) -> None:
        self.assert_edge(Outage(Fault("kill", START_MS, 3_000, [3], [3])), START_MS, 5_000)

    def test_past_the_limit_there_may_be_silence(self) -> None:
        split = Fault("split", START_MS, END_MS, list(range(VALIDATORS)))
        self.assertEqual(Outage(split, [(START_MS, 24_000)]).broken(), set())

    def test_a_receipt_that_is_not_the_highest_yet_breaks_no_silence(self) -> None:
        outage = Outage(silences=[(9_000, 12_000)])
        ninth = outage.evidence().shown[8].exchange
        outage.lines = [replace(ninth, kind="lookup", sent_ms=10_500, got_ms=10_500)]
        self.assertEqual(outage.broken(), {"progress-resumes"})

    def test_a_receipt_for_what_was_signed_before_the_fault_breaks_no_silence(self) -> None:
        outage = Outage(silences=[(START_MS, 4_000), (4_000, 5_500)])
        self.assertEqual(outage.broken(), set())
        outage.lines = [payment(outage.evidence().shown[1].exchange.subject, START_MS - 1)]
        self.assertEqual(outage.broken(), {"progress-resumes"})

    def test_each_silent_leader_after_the_third_adds_a_second_up_to_ten(self) -> None:
        for count, due_ms in ((3, 5_000), (4, 6_000), (12, 10_000)):
            outage = Outage(leaders=[3] * count + [0], terms={4_000: count})
            self.assert_edge(outage, START_MS, due_ms)

    def test_later_on_each_after_the_first_does(self) -> None:
        for count, due_ms in ((1, 11_000), (3, 13_000)):
            outage = Outage(leaders=[0] + [3] * count + [1], terms={10_000: count + 1})
            self.assert_edge(outage, 9_000, due_ms)

    def test_leaders_that_are_killed_or_alive_add_nothing(self) -> None:
        killed = Fault("kill", START_MS, END_MS, [3], [3])
        self.assert_edge(Outage(killed, leaders=[3], terms={4_000: 6}), START_MS, 5_000)
        self.assert_edge(Outage(leaders=[3, 0], terms={4_000: 12}), START_MS, 5_000)


class RecoveryTest(unittest.TestCase):
    def test_one_wait_in_a_hundred_may_be_long(self) -> None:
        self.assertEqual(Outage(waits=waits(9_000, [2_000] * 99 + [math.inf])).broken(), set())
        slow = Outage(waits=waits(9_000, [400] * 98 + [2_001, math.inf]))
        self.assertEqual(slow.broken(), {"waits-recover"})

    def test_waits_count_from_five_seconds_in_until_just_before_the_probes_stop(self) -> None:
        for at_ms, counts in ((4_999, False), (5_000, True), (31_599, True), (31_600, False)):
            self.assertEqual(bool(Outage(waits=waits(at_ms, [math.inf])).broken()), counts, at_ms)

    def test_the_waits_during_a_fault_and_those_after_it_do_not_hide_each_other(self) -> None:
        for slow_ms, quick_ms in ((17_999, 18_000), (18_000, 17_999)):
            outage = Outage(waits=waits(slow_ms, [2_001]) + waits(quick_ms, [400] * 200))
            self.assertEqual(outage.broken(), {"waits-recover"})

    def test_waits_count_after_a_short_fault(self) -> None:
        kill = Fault("kill", START_MS, 3_000, [3], [3])
        self.assertEqual(Outage(kill, waits=waits(9_000, [2_001])).broken(), {"waits-recover"})

    def test_a_victim_has_a_minute_to_come_back(self) -> None:
        self.assertEqual(Outage(ready_ms=END_MS + 60_000).broken(), set())
        self.assertEqual(Outage(ready_ms=END_MS + 60_001).broken(), {"serves-again"})


class GapsTest(unittest.TestCase):
    def gaps(self, load: list[Wait]) -> list[str]:
        outage = Outage(Fault("pause", 1_000, END_MS, [3]), lines=[Story().history(PROBED_MS)])
        return Report(replace(outage.evidence(), load=Load(waits=load, is_expected=True))).gaps()

    def test_most_of_the_load_must_have_been_served(self) -> None:
        served = waits(9_000, [400] * 10)
        self.assertEqual(self.gaps(served + waits(-60_000, [math.inf] * 9)), [])
        expired = self.gaps(served + waits(-60_000, [math.inf] * 10))
        self.assertEqual(expired, ["only 10 of the load's 20 were served"])
        self.assertIn("only 0 of the load's 0 were served", self.gaps([]))

    def test_a_fault_that_the_load_missed_was_not_tried_under_load(self) -> None:
        missed = self.gaps(waits(END_MS + 1, [400]))
        self.assertEqual(missed, ["none of the load was served during pause"])


class RotaTest(unittest.TestCase):
    def test_regions_take_turns_but_for_remote_ones(self) -> None:
        rota = Rota.of(list("eefweweeew"), remote=["f"])
        self.assertEqual(rota.order, [0, 5, 8, 9, 7, 3, 6, 4, 1])
        self.assertEqual(rota.coming(8 * TERM_VIEWS - 1, 3), [4, 1, 0])

    def test_the_leaders_that_a_fault_passed_are_told_by_the_views(self) -> None:
        evidence = Outage(leaders=[3, 3, 0, 1], terms={3_000: 3, 30_000: 4}).evidence()
        self.assertEqual(progress.leaders_passed(evidence, START_MS, END_MS), [3, 3, 0])
