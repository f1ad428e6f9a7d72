"""Holds evidence to every promise. docs/promises.md states each under the same name."""

import math
from collections.abc import Callable, Iterator

from witness import promises_accounts as accounts
from witness import promises_assets as assets
from witness import promises_clubs as clubs
from witness import promises_faults as faults
from witness import promises_history as history
from witness import promises_money as money
from witness import promises_progress as progress
from witness import promises_runs as runs
from witness import promises_services as services
from witness.evidence import Evidence, Finding
from witness.record import Fault

_EXAMPLES = 5
_COLUMNS = "lasted", "leaders", "first", "longest", "later", "p99", "after", "ready", "loadavg"

PROMISES: dict[str, Callable[[Evidence], Iterator[Finding]]] = {
    check.__name__.replace("_", "-"): check
    for check in (
        history.certified,
        history.signed_by_a_quorum,
        history.saved,
        history.gaps_are_filled,
        history.pages_leave_nothing_out,
        history.streams_leave_nothing_out,
        history.emitters_are_real,
        history.judged_once,
        history.no_fork,
        history.no_alarm,
        history.no_drift,
        history.rules_go_forward,
        history.time_goes_forward,
        history.expired_is_true,
        history.errors_are_true,
        runs.runs_are_linked,
        runs.values_are_as_sent,
        money.supply_conserved,
        money.spent_is_reductions,
        money.paid_as_signed,
        money.deposits_come_back,
        money.never_runs_dry,
        money.only_owners_spend,
        accounts.revoked_keys_do_nothing,
        accounts.allowances_hold,
        money.no_overdraft,
        money.refused_before_running,
        money.balances_match,
        services.calls_are_atomic,
        services.services_pay_rightly,
        services.services_end_empty,
        clubs.services_work_together,
        assets.assets_move_rightly,
        faults.minority_finalizes_nothing,
        faults.nothing_old_as_current,
        faults.nothing_from_the_future,
        faults.silent_until_caught_up,
        progress.progress_resumes,
        progress.waits_recover,
        progress.serves_again,
    )
}


class Report:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self.findings = {name: list(check(evidence)) for name, check in PROMISES.items()}

    def broken(self) -> set[str]:
        return {name for name, findings in self.findings.items() if any(findings)}

    def gaps(self) -> list[str]:
        """Why the record cannot vouch for what the run was meant to try."""
        evidence, load = self._evidence, self._evidence.load
        gaps = [] if evidence.history else ["the record has no history"]
        faults = evidence.faults
        gaps += [
            f"the probes missed part of {it.name}" for it in faults if not evidence.watched(it)
        ]
        if load.is_expected:
            served_ms = [wait.scheduled_ms for wait in load.waits if wait.wait_ms < math.inf]
            if 2 * len(served_ms) <= len(load.waits):
                gaps += [f"only {len(served_ms)} of the load's {len(load.waits)} were served"]
            gaps += [
                f"none of the load was served during {it.name}"
                for it in filter(evidence.is_within_limit, faults)
                if evidence.is_before_closing(it.from_ms)
                and not any(it.from_ms <= ms <= it.until_ms for ms in served_ms)
            ]
        return gaps

    def is_clean(self) -> bool:
        return not self.gaps() and not self.broken()

    def text(self) -> str:
        evidence = self._evidence
        lines = [_row("fault", *_COLUMNS), *map(self._fault_row, evidence.faults)]
        lines += ["", f"{'promise':28}{'checked':>10}{'broken':>8}"]
        for name, findings in self.findings.items():
            problems = [finding for finding in findings if finding]
            note = "" if findings else "  nothing in the record tests it"
            lines.append(f"{name:28}{len(findings):>10}{len(problems):>8}{note}")
            lines += [f"    {problem}" for problem in problems[:_EXAMPLES]]
        sizes = len(evidence.history), len(evidence.receipts), len(evidence.shown)
        lines += ["", "{} heights, {} deployments, {} answers".format(*sizes)]
        lines += [f"{sum(each.is_short() for each in evidence.shown)} receipts were short"]
        lines += [f"{len(evidence.load.answers)} of the load's answers were held to that history"]
        if unserved := sum(wait.wait_ms == math.inf for wait in evidence.load.waits):
            lines += [f"{unserved} of the load's {len(evidence.load.waits)} went unserved"]
        if untested := [name for name, findings in self.findings.items() if not findings]:
            lines += ["nothing tested " + ", ".join(untested)]
        lines += [f"could not check: {gap}" for gap in self.gaps()]
        return "\n".join([*lines, "clean" if self.is_clean() else "NOT CLEAN"])

    def _fault_row(self, fault: Fault) -> str:
        """docs/promises.md explains the columns."""
        evidence = self._evidence
        start, end, ready = (
            "never" if wait is None else wait
            for wait in (
                progress.first_receipt_ms(evidence, fault.from_ms),
                progress.first_receipt_ms(evidence, fault.until_ms),
                progress.ready_ms(evidence, fault),
            )
        )
        lengths = [silence.length_ms for silence in progress.silences(evidence, fault)]
        passed = progress.leaders_passed(evidence, fault.from_ms, fault.until_ms)
        out = sum(leader in fault.isolated for leader in passed)
        p99 = max(progress.load_p99s_ms(evidence, fault).values(), default="-")
        during = max(lengths, default="-"), max(lengths[1:], default="-"), p99
        lasted = fault.until_ms - fault.from_ms
        after = end, ready, fault.load_average or "-"
        row = _row(fault.name, lasted, f"{out}/{len(passed)}", start, *during, *after)
        return row + ("" if evidence.watched(fault) else "  not watched from start to end")


def _row(name: str, *cells: object) -> str:
    return f"{name:24}" + "".join(f"{cell!s:>9}" for cell in cells)
