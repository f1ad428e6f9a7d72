"""An honest record is clean, and each planted violation trips the promises that it breaks."""

import unittest
from dataclasses import replace

from tests.story import (
    FORGED,
    LATER,
    PAID,
    PAYEE,
    PAYER,
    REFUSED,
    SHARED,
    Outcome,
    Story,
    denial,
    metrics,
    page,
    stream,
    transfer,
)
from witness.devnet import ROOT
from witness.evidence import Evidence
from witness.load import Answer, Load
from witness.record import Exchange, Fault, Header, Payment
from witness.report import PROMISES, Report
from witness.wire import Status, digest

OTHER = bytes([9]) * 32


class PromisesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.story = Story()

    def assert_breaks(self, *promises: str) -> None:
        self.assertEqual(self.story.broken(), set(promises))

    def test_an_honest_record_is_clean_and_tests_every_promise(self) -> None:
        self.story.cuts[3][0].emitters = (b"", PAID + PAYER)
        self.story.load = [Answer(PAID, 1, digest(self.story.cuts[0][0].encode(1))[:4])]
        self.story.lines = [page(20_300, [(LATER, 4), (REFUSED, 2)]), stream(range(3, 4), [])]
        report = self.story.report()
        self.assertTrue(report.is_clean(), report.text())
        untested = [name for name, looks in report.findings.items() if not looks]
        # Only the vectors have real signatures. The others are in the other files.
        elsewhere = ["values-are-as-sent", "revoked-keys-do-nothing", "allowances-hold"]
        elsewhere += [
            "calls-are-atomic",
            "services-pay-rightly",
            "services-end-empty",
            "services-work-together",
            "assets-move-rightly",
            "waits-recover",
            "serves-again",
        ]
        self.assertEqual(untested, ["signed-by-a-quorum", *elsewhere])

    def test_a_record_with_no_history_is_not_clean(self) -> None:
        self.assertFalse(Report(Evidence.of([Header(4)], Load())).is_clean())

    def test_a_fault_that_the_probes_did_not_watch_is_not_clean(self) -> None:
        for from_ms, until_ms in ((100, 600), (12_400, 12_600), (700, 700)):
            self.story.lines = [
                Fault("early, late or never ended", from_ms, until_ms, may_halt=True)
            ]
            self.assert_breaks()
            self.assertFalse(self.story.report().is_clean())

    def test_the_manual_names_every_promise(self) -> None:
        manual = (ROOT / "docs" / "promises.md").read_text(encoding="utf-8")
        self.assertEqual([name for name in PROMISES if f"`{name}`" not in manual], [])

    def test_two_voters_of_four(self) -> None:
        self.story.lines = [Story(voters=0b0011).latest(0, 2_100, 2)]
        self.assert_breaks("certified")

    def test_another_deployments_receipt(self) -> None:
        self.story.lines = [replace(self.story.receipt(0, 1_200, 1), subject=LATER.hex())]
        self.assert_breaks("certified")

    def test_a_receipt_that_the_history_changed(self) -> None:
        self.story.lines = [Story(cuts=[[transfer(PAID, 5)]]).receipt(2, 1_200, 1)]
        self.assert_breaks("saved", "no-fork")

    def test_a_receipt_of_the_load_that_is_lost_or_changed(self) -> None:
        for id_ in (OTHER, PAID):
            self.story.load = [Answer(id_, 1, b"1234")]
            self.assert_breaks("saved")

    def test_a_validator_that_lacks_a_receipt_at_the_close(self) -> None:
        self.story.lines = [denial("lookup", 20_300, PAID, "unknown", 404)]
        self.assert_breaks("saved")

    def test_a_page_with_a_gap_an_early_end_or_cursors_of_its_own(self) -> None:
        whole = [(LATER, 4), (REFUSED, 2), (PAID, 1)]
        for spoiled in (
            page(20_400, whole[::2]),
            page(20_400, whole[:2], is_last=True),
            page(20_400, [], is_last=True),
            page(20_400, whole, cursor="own"),
        ):
            self.story.lines = [page(20_300, whole, is_last=True), spoiled]
            self.assert_breaks("pages-leave-nothing-out")

    def test_a_stream_that_skips_repeats_or_reorders(self) -> None:
        whole = [(PAID, 1), (REFUSED, 2), (LATER, 4)]
        self.story.lines = [stream(range(1, 5), whole), stream(range(2, 4), whole[1:])]
        self.assert_breaks()
        for spoiled in (whole[1:], whole[::2], whole[:2], whole[::-1], whole[:1] + whole):
            self.story.lines = [stream(range(1, 5), spoiled)]
            self.assert_breaks("streams-leave-nothing-out")

    def test_a_gap_or_an_overlap_between_two_pages(self) -> None:
        whole = [(LATER, 4), (REFUSED, 2), (PAID, 1)]
        for start in range(3):
            second = page(20_400, whole[start:], is_last=True, after="4")
            self.story.lines = [page(20_300, whole[:1]), second]
            self.assert_breaks(*([] if start == 1 else ["pages-leave-nothing-out"]))

    def test_the_same_after_a_page_that_ends_between_receipts(self) -> None:
        whole = [(LATER, 4), (REFUSED, 2), (PAID, 1)]
        for start in range(3):
            second = page(20_400, whole[start:], is_last=True, after="3")
            self.story.lines = [page(20_300, whole[:1], end="3"), second]
            self.assert_breaks(*([] if start == 1 else ["pages-leave-nothing-out"]))

    def test_an_emitter_that_is_unknown_refused_to_come_resigned_or_left_out(self) -> None:
        for spoiled in (bytes(64), REFUSED + PAYER, LATER + PAYER, PAID + PAYEE, b""):
            self.story.cuts[2] = [replace(transfer(OTHER, 1), emitters=(PAID + PAYER, spoiled))]
            self.assert_breaks("emitters-are-real")

    def test_a_second_verdict(self) -> None:
        self.story.cuts[2] = self.story.cuts[1]
        self.assert_breaks("judged-once")

    def test_another_state_hash(self) -> None:
        self.story.lines = [Story(stolen=1).status(1, 8_100, 3)]
        self.assert_breaks("no-fork")

    def test_another_checkpoint_with_the_same_state(self) -> None:
        self.story.lines = [Story(times_ms=(0, 1_001)).latest(1, 1_100, 1)]
        self.assert_breaks("no-fork")

    def test_a_drift_that_is_under_way_or_already_mended(self) -> None:
        self.story.lines = [metrics(900)]
        self.assert_breaks()
        for told in (
            Exchange("status", 1, "", 9, 9, 503, b'{"phase": "drifted"}'),
            metrics(900, drifts=1),
        ):
            self.story.lines = [told]
            self.assert_breaks("no-drift")

    def test_a_fork_or_a_twin_that_a_validator_tells_of(self) -> None:
        for told in (
            Exchange("status", 1, "", 9, 9, 503, b'{"phase": "forked"}'),
            metrics(900, more="tollgate_forked 1"),
            metrics(900, more="tollgate_twins 1"),
            metrics(900, more="tollgate_false_short_receipt 1"),
        ):
            self.story.lines = [told]
            self.assert_breaks("no-alarm")

    def test_a_liar_may_take_itself_for_a_twin_and_nothing_more(self) -> None:
        for liar, more, is_alarm in ((1, "twins 1", 0), (2, "twins 1", 1), (1, "forked 1", 1)):
            lie = Fault("lie", 700, 800, may_halt=True, liars=[liar])
            self.story.lines = [lie, metrics(900, more="tollgate_" + more)]
            self.assert_breaks(*["no-alarm"] * is_alarm)

    def test_a_twin_is_not_excused_by_a_later_lie(self) -> None:
        lie = Fault("lie", 2_000, 3_000, may_halt=True, liars=[1])
        self.story.lines = [metrics(900, more="tollgate_twins 1"), lie]
        self.assert_breaks("no-alarm")

    def test_rules_that_go_back(self) -> None:
        self.story.rules = (3, 3, 4)
        self.assert_breaks()
        self.story.rules = (4, 4, 3)
        self.assert_breaks("rules-go-forward")

    def test_a_gap_that_is_given_up_or_left_open(self) -> None:
        ready = self.story.status(1, 14_000, 4)
        for spoiled in (
            denial("lookup", 15_000, PAID, "pruned", 410),
            replace(ready, body=ready.body[:-1] + b', "gaps": [{}]}'),
        ):
            self.story.lines = [spoiled]
            self.assert_breaks("gaps-are-filled")

    def test_metrics_that_do_not_count_drifts(self) -> None:
        self.story.lines = [replace(metrics(900), body=b"tollgate_view 7\n")]
        self.assert_breaks("no-drift")

    def test_a_cut_from_the_future(self) -> None:
        self.story.lines = [self.story.receipt(0, -1_500, 1)]
        self.assert_breaks()
        self.story.lines = [self.story.receipt(0, -1_501, 1)]
        self.assert_breaks("nothing-from-the-future")

    def test_a_payment_that_is_accepted_before_its_window(self) -> None:
        purses = PAYER.hex(), SHARED.hex(), PAYEE.hex()
        self.story.lines = [Payment(PAID.hex(), 500, *purses, 60_000, 4_500, from_ms=1_001)]
        self.assert_breaks("time-goes-forward")

    def test_expired_for_one_that_ran(self) -> None:
        self.story.lines = [denial("submit", 16_000, PAID, "expired", 410)]
        self.assert_breaks("expired-is-true")

    def test_expired_for_one_of_the_load_that_ran(self) -> None:
        self.story.load = [Answer(PAID, None)]
        self.assert_breaks("expired-is-true")

    def test_a_cut_that_is_no_later_than_its_parent(self) -> None:
        self.story.times_ms = (0, 1_000, 2_000, 2_000, 13_000)
        self.assert_breaks("time-goes-forward")

    def test_a_payment_that_is_accepted_after_its_window(self) -> None:
        self.story.times_ms = (0, 1_000, 2_000, 8_000, 16_501)
        self.assert_breaks("time-goes-forward", "nothing-from-the-future")

    def test_invalid_is_only_for_the_forged(self) -> None:
        self.story.lines = [denial("submit", 600, FORGED, "invalid", 400)]
        self.assert_breaks()
        self.story.lines = [denial("submit", 600, PAID, "invalid", 400)]
        self.assert_breaks("errors-are-true")

    def test_an_internal_error(self) -> None:
        self.story.lines = [denial("lookup", 600, PAID, "internal", 500)]
        self.assert_breaks("errors-are-true")

    def test_a_forged_payment_that_runs(self) -> None:
        self.story.cuts[2] = [transfer(FORGED, 1)]
        self.assert_breaks("only-owners-spend")

    def test_a_program_that_runs_dry_or_whose_charge_leaves_out_a_token(self) -> None:
        honest = transfer(OTHER, 1)
        for spoiled in (replace(honest, fault=b"ran-dry"), replace(honest, unexplained=1)):
            self.story.cuts[2] = [spoiled]
            self.assert_breaks("never-runs-dry")

    def test_a_token_from_nothing(self) -> None:
        self.story.minted = 1
        self.assert_breaks("supply-conserved", "balances-match")

    def test_a_token_that_moves_with_no_receipt(self) -> None:
        self.story.stolen = 1
        self.assert_breaks("balances-match")

    def test_a_reduction_that_burnt_nothing(self) -> None:
        self.story.cuts[2] = [replace(transfer(OTHER, 1), reductions=4)]
        self.assert_breaks("spent-is-reductions")

    def test_a_deposit_goes_back_whole_to_its_payer_and_a_purse_has_one(self) -> None:
        first, second = self.story.cuts[0][0], self.story.cuts[3][0]
        for opening in (first, second):
            opening.deposit = 1
            opening.debits[PAYER] += 1
        self.assert_breaks("deposits-come-back")
        self.story.cuts[2] = [Outcome(PAID, credits={PAYER: 1}, status=Status.FOLLOW_UP)]
        self.assert_breaks()
        self.story.cuts[2][0].credits = {PAYEE: 1}
        self.assert_breaks("deposits-come-back")

    def test_a_payment_of_another_amount(self) -> None:
        self.story.cuts[3] = [transfer(LATER, 2)]
        self.assert_breaks("paid-as-signed")

    def test_an_accepted_payment_that_aborts(self) -> None:
        self.story.cuts[3][0].status = Status.FAULTED
        self.assert_breaks("paid-as-signed")

    def test_a_joint_overdraft_that_a_credit_in_the_same_cut_hides(self) -> None:
        second = replace(transfer(bytes(32), 30_000), credits={SHARED: 30_000})
        self.story.cuts[2] = [transfer(OTHER, 30_000), second]
        self.assert_breaks("no-overdraft")

    def test_a_refusal_that_ran_and_was_rolled_back(self) -> None:
        refused = self.story.cuts[1][0]
        refused.debits = refused.credits = {PAYER: 3, PAYEE: 5}
        self.assert_breaks("refused-before-running")

    def test_a_refusal_may_name_a_purse_but_not_pay_it(self) -> None:
        self.story.cuts[1][0].credits = {PAYER: 0}
        self.assert_breaks()
        self.story.cuts[0][0].credits = {PAYEE: 59_999}
        self.story.cuts[1][0].credits = {PAYEE: 1}
        self.assertIn("refused-before-running", self.story.broken())

    def test_a_refusal_of_what_the_purse_could_pay(self) -> None:
        self.story.cuts[1][0].demand = 40_000
        self.assert_breaks("refused-before-running")

    def test_a_minority_that_finalizes(self) -> None:
        self.story.lines = [self.story.latest(3, 9_000, 3)]
        self.assert_breaks("minority-finalizes-nothing")

    def test_a_minority_that_stays_ready(self) -> None:
        self.story.lines = [self.story.status(3, 11_500, 2)]
        self.assert_breaks("nothing-old-as-current")

    def test_a_minority_may_show_its_height_if_it_says_that_it_is_not_ready(self) -> None:
        self.story.lines = [self.story.status(3, 11_500, 2, is_ready=False)]
        self.assert_breaks()

    def test_an_old_balance(self) -> None:
        self.story.lines = [self.story.balances(0, 15_000, 2)]
        self.assert_breaks("nothing-old-as-current")

    def test_a_balance_below_the_height_asked_for(self) -> None:
        self.story.lines = [self.story.balances(0, 2_100, 1, height_min=2)]
        self.assert_breaks("nothing-old-as-current")

    def test_an_answer_before_catching_up(self) -> None:
        self.story.lines = [self.story.latest(3, 12_100, 1)]
        self.assert_breaks("silent-until-caught-up")

    def test_a_network_that_never_resumes(self) -> None:
        self.story.lines = [Fault("blackout", 21_000, 22_000, [0, 1, 2, 3])]
        self.assert_breaks("progress-resumes")

    def test_a_stall_within_the_fault_limit(self) -> None:
        self.story.lines = [Fault("pause", 1_500, 12_000, [3])]
        self.assert_breaks("progress-resumes")

    def test_a_halt_past_the_limit_is_allowed(self) -> None:
        self.story.lines = [Fault("wipe-too-many", 21_000, 22_000, [0, 1, 2, 3], may_halt=True)]
        self.assert_breaks()
