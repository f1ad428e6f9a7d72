"""How soon a network serves again. journal/fault-tests.md argues the bounds."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby, pairwise, starmap, takewhile

from witness.evidence import Evidence, Finding, expect
from witness.record import Fault

_FIRST_MS, _FIRST_LEADERS = 5_000, 3
"""From a fault's start until finality resumes, and how many silent leaders that pays for."""
_LATER_MS, _LATER_LEADERS = 2_000, 1
"""The same for each later silence, and for the p99 wait."""
_LEADER_MS = 1_000
"""For each further silent leader, since only a timeout can find one out."""
_SILENCE_MS_MAX = 10_000
_RESUME_MS_MAX = 120_000
_RETURN_MS_MAX = 60_000
_ONSET_MS = 2_000
"""A fault is noted once it is wholly in force, and does harm before."""
_VIEW_LAG_MS = 1_000
"""Views are only sampled, so a new one is seen late."""


@dataclass(frozen=True)
class Silence:
    """A time in which the probes got no new receipt."""

    from_ms: int
    until_ms: int

    @property
    def length_ms(self) -> int:
        return self.until_ms - self.from_ms


def progress_resumes(evidence: Evidence) -> Iterator[Finding]:
    for fault in (each for each in evidence.faults if not each.may_halt):
        after_ms = first_receipt_ms(evidence, fault.until_ms)
        has_resumed = after_ms is not None and after_ms <= _RESUME_MS_MAX
        yield expect(has_resumed, f"no new deployment was confirmed after {fault.name}")
        yield expect(ready_ms(evidence, fault) is not None, f"not all came back from {fault.name}")
        for silence in (each for each in silences(evidence, fault) if each.length_ms >= _LATER_MS):
            due_ms = _due_ms(evidence, fault, silence)
            problem = (
                f"{fault.name} is within the limit, and {silence.from_ms - fault.from_ms} ms into"
                f" it no receipt came for {silence.length_ms} ms, of {due_ms - silence.from_ms}"
                " allowed"
            )
            yield expect(silence.until_ms < due_ms, problem)


def waits_recover(evidence: Evidence) -> Iterator[Finding]:
    """Once finality is due to have resumed, the load's p99 wait is short again."""
    for fault in evidence.faults:
        for span, p99_ms in load_p99s_ms(evidence, fault).items():
            problem = (
                f"from {span.start - fault.from_ms} ms into {fault.name}, the p99 was {p99_ms}"
            )
            yield expect(p99_ms <= _later_bound_ms(evidence, fault, span.start, span.stop), problem)


def serves_again(evidence: Evidence) -> Iterator[Finding]:
    """Within the limit, each victim soon shows the present again, whatever became of its disk."""
    for fault in filter(evidence.is_within_limit, evidence.faults):
        due_ms = fault.until_ms + _RETURN_MS_MAX
        back = {
            shown.exchange.validator
            for shown in evidence.shown
            if shown.is_about_now() and fault.until_ms <= shown.exchange.sent_ms <= due_ms
        }
        for victim in fault.isolated:
            yield expect(victim in back, f"validator {victim} was out a minute after {fault.name}")


def silences(evidence: Evidence, fault: Fault) -> list[Silence]:
    """Of a fault within the limit, and of the time after it.

    A receipt breaks a silence if it was signed for since the start, and is the highest yet.
    """
    if not evidence.is_within_limit(fault):
        return []
    end_ms = _end_ms(evidence, fault)
    times_ms, highest = [fault.from_ms], 0
    for got_ms, height in _receipts_since(evidence, fault.from_ms):
        if got_ms < end_ms and height > highest:
            times_ms.append(got_ms)
            highest = height
    return [Silence(*ends) for ends in pairwise([*times_ms, end_ms])]


def load_p99s_ms(evidence: Evidence, fault: Fault) -> dict[range, float]:
    """Once finality was due: during the fault and after it, so that neither hides the other."""
    if not evidence.is_within_limit(fault):
        return {}
    due_ms = _resumed_ms(evidence, fault)
    edges_ms = due_ms, max(due_ms, fault.until_ms - _LATER_MS), _end_ms(evidence, fault) - _LATER_MS
    p99s_ms = {}
    for span in starmap(range, pairwise(edges_ms)):
        if waits_ms := sorted(w.wait_ms for w in evidence.load.waits if w.scheduled_ms in span):
            p99s_ms[span] = waits_ms[math.ceil(0.99 * len(waits_ms)) - 1]
    return p99s_ms


def first_receipt_ms(evidence: Evidence, since_ms: int) -> int | None:
    """How long it took until a deployment signed since then had a receipt."""
    return next((got_ms - since_ms for got_ms, _ in _receipts_since(evidence, since_ms)), None)


def ready_ms(evidence: Evidence, fault: Fault) -> int | None:
    """How long after the fault the last of its victims said that it was ready."""
    waits: dict[int, int] = {}
    for asked in (shown.exchange for shown in evidence.shown):
        if asked.sent_ms >= fault.until_ms and asked.says_ready():
            waits.setdefault(asked.validator, asked.got_ms - fault.until_ms)
    victims = {*fault.isolated, *fault.restarted}
    return max((waits[each] for each in victims), default=0) if victims <= waits.keys() else None


def leaders_passed(evidence: Evidence, from_ms: int, until_ms: int) -> list[int]:
    """Those whose terms ended in that time."""
    before = [view for at_ms, view in evidence.views if at_ms <= from_ms]
    after = [view for at_ms, view in evidence.views if at_ms <= until_ms + _VIEW_LAG_MS]
    return evidence.rota.passed(max(before), max(after)) if before else []


def _receipts_since(evidence: Evidence, since_ms: int) -> list[tuple[int, int]]:
    """When each came, and its height, for the probes' deployments that were signed since then.

    Short ones are left out, since they can go on coming while no quorum certifies.
    """
    return sorted(
        (shown.exchange.got_ms, shown.receipt.height)
        for shown in evidence.shown
        if shown.receipt
        and not shown.is_short()
        and shown.receipt.id in evidence.payments
        and evidence.payments[shown.receipt.id].signed_ms >= since_ms
    )


def _end_ms(evidence: Evidence, fault: Fault) -> int:
    """A fault answers for the time until the next one starts to take hold, or the probes stop."""
    next_ms = [
        each.from_ms - _ONSET_MS for each in evidence.faults if each.from_ms >= fault.until_ms
    ]
    is_early = evidence.is_before_closing(fault.from_ms)
    signed_ms = (payment.signed_ms for payment in evidence.payments.values())
    probed_ms = max(
        (ms for ms in signed_ms if evidence.is_before_closing(ms) == is_early), default=0
    )
    return max(fault.until_ms, min([probed_ms, *next_ms]))


def _due_ms(evidence: Evidence, fault: Fault, silence: Silence) -> int:
    """The moment by which a silence must have ended."""
    later_ms = silence.from_ms + _later_bound_ms(evidence, fault, silence.from_ms, silence.until_ms)
    return max(_resumed_ms(evidence, fault), later_ms)


def _resumed_ms(evidence: Evidence, fault: Fault) -> int:
    """When finality is due. Only the victims who led one after another from the start add to it."""
    passed = leaders_passed(evidence, fault.from_ms, fault.until_ms)
    in_a_row = list(takewhile(fault.is_silent, passed))
    extra_ms = _LEADER_MS * max(0, len(in_a_row) - _FIRST_LEADERS)
    return fault.from_ms + min(_FIRST_MS + extra_ms, _SILENCE_MS_MAX)


def _later_bound_ms(evidence: Evidence, fault: Fault, from_ms: int, until_ms: int) -> int:
    runs = groupby(leaders_passed(evidence, from_ms, until_ms), fault.is_silent)
    in_a_row = max((len(list(run)) for is_silent, run in runs if is_silent), default=0)
    return min(_LATER_MS + _LEADER_MS * max(0, in_a_row - _LATER_LEADERS), _SILENCE_MS_MAX)
