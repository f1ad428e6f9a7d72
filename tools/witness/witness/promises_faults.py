"""What validators may say during a fault and after it. These compare clocks, with some slack."""

from collections.abc import Iterator

from witness.evidence import Evidence, Finding, Shown, expect
from witness.record import Fault

_SLACK_MS = 2_000
"""For a fault to take hold, for a busy machine, and for the clocks to differ."""
_STALE_MS = 5_000
_AGE_MS_MAX = 10_000
_AHEAD_MS_MAX = 500
_ABOUT_THE_PAST = ("submit", "lookup", "cuts", "handovers")


def minority_finalizes_nothing(evidence: Evidence) -> Iterator[Finding]:
    for fault in evidence.faults:
        for shown in _by_the_isolated(evidence, fault):
            times = [checkpoint.time_ms for checkpoint in shown.chain]
            if shown.receipt and shown.receipt.id in evidence.payments:
                times.append(evidence.payments[shown.receipt.id].signed_ms)
            is_earlier = all(time_ms <= fault.from_ms + _SLACK_MS for time_ms in times)
            yield expect(is_earlier, f"{shown} was finalized without a quorum, in {fault.name}")


def nothing_old_as_current(evidence: Evidence) -> Iterator[Finding]:
    """What passes for the present is young, and new to its validator, cut off or not."""
    times = {c.height: c.time_ms for shown in evidence.shown for c in shown.chain}
    first_shown_ms: dict[tuple[int, int], int] = {}
    for shown in filter(Shown.is_about_now, evidence.shown):
        asked = shown.exchange
        since_ms = first_shown_ms.setdefault((asked.validator, shown.height), asked.got_ms)
        stood_ms = asked.sent_ms - since_ms
        yield expect(stood_ms <= _STALE_MS + _SLACK_MS, f"{shown} had stood for {stood_ms} ms")
        if shown.height in times:
            age_ms = asked.sent_ms - times[shown.height]
            yield expect(age_ms <= _AGE_MS_MAX + _SLACK_MS, f"{shown} was {age_ms} ms old")
        if asked.kind == "balances":
            yield expect(shown.height >= int(asked.subject), f"{shown} is below its minHeight")


def nothing_from_the_future(evidence: Evidence) -> Iterator[Finding]:
    """A cut's time is held to the voters' clocks, or it could close windows and auctions early."""
    for shown in (each for each in evidence.shown if each.chain):
        ahead_ms = shown.chain[-1].time_ms - shown.exchange.got_ms
        yield expect(ahead_ms <= _AHEAD_MS_MAX + _SLACK_MS, f"{shown} was {ahead_ms} ms ahead")


def silent_until_caught_up(evidence: Evidence) -> Iterator[Finding]:
    """A validator that has started shows at least all that anyone had shown before it did."""
    for fault in evidence.faults:
        earlier = (each for each in evidence.shown if each.exchange.got_ms < fault.until_ms)
        height = max((shown.height for shown in earlier), default=0)
        for shown in evidence.shown:
            asked = shown.exchange
            if asked.validator in fault.restarted and asked.sent_ms >= fault.until_ms:
                is_caught_up = shown.height >= height or asked.kind in _ABOUT_THE_PAST
                yield expect(is_caught_up, f"{shown} is below {height}, after {fault.name}")


def _by_the_isolated(evidence: Evidence, fault: Fault) -> Iterator[Shown]:
    for shown in evidence.shown:
        asked = shown.exchange
        if asked.validator in fault.isolated and fault.from_ms <= asked.got_ms < fault.until_ms:
            yield shown
