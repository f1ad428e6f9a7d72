"""There is one history, and it keeps all that any client was told."""

import json
import re
from collections.abc import Iterator
from itertools import pairwise

from witness import bls
from witness.evidence import Evidence, Finding, Shown, expect
from witness.record import Exchange
from witness.wire import Refusal, Status, digest, statement

_KEPT_MS = 60 * 60_000
_SERVICES_SINCE_RULES = 6
_VERDICT = 1
_STAGES = {Status.RUNNING: _VERDICT - 1, Status.FOLLOW_UP: _VERDICT + 1}


def certified(evidence: Evidence) -> Iterator[Finding]:
    yield from evidence.unproved
    yield from (None for shown in evidence.shown if shown.chain)


def signed_by_a_quorum(evidence: Evidence) -> Iterator[Finding]:
    claims: dict[bls.Claim, Shown] = {}
    for shown in (each for each in evidence.shown if each.chain and evidence.vote_keys):
        domain, all_keys = evidence.committee_at(shown.chain[-1].height)
        for votes in shown.chain[-1].votes:
            keys = tuple(key for voter, key in enumerate(all_keys) if votes.voters >> voter & 1)
            message = statement("vote", domain, digest(votes.ballot))
            claims.setdefault(bls.Claim(keys, message, votes.signature), shown)
    false = bls.some_false(list(claims))
    for claim, shown in claims.items():
        yield expect(claim not in false, f"{shown} was not signed by the voters that it names")


def saved(evidence: Evidence) -> Iterator[Finding]:
    if not evidence.history:
        return
    confirmed = set()
    for shown in evidence.shown:
        receipt = shown.receipt
        if receipt and evidence.is_before_closing(shown.exchange.got_ms):
            confirmed.add(receipt.id)
            is_kept = receipt in evidence.receipts.get(receipt.id, [])
            yield expect(is_kept, f"{shown} gave a receipt that is lost or changed")
    for answer in evidence.load.answers:
        if answer.height is not None and answer.height > evidence.heights().start:
            kept = [(r.height, digest(r.raw)[:4]) for r in evidence.receipts.get(answer.id, [])]
            is_kept = (answer.height, answer.digest) in kept
            yield expect(is_kept, f"the load's receipt of {answer.id.hex()} is lost or changed")
    for asked in evidence.denied:
        is_closing = not evidence.is_before_closing(asked.got_ms)
        if asked.kind == "lookup" and asked.code in (404, 410) and is_closing:
            id_ = bytes.fromhex(asked.subject)
            if id_ in confirmed and asked.got_ms - evidence.payments[id_].signed_ms < _KEPT_MS:
                yield f"validator {asked.validator} lacks the receipt of {asked.subject}"


def gaps_are_filled(evidence: Evidence) -> Iterator[Finding]:
    """In the record's first hour nothing is `pruned`, and one that has a gap is not ready."""
    end_ms = min((each.signed_ms for each in evidence.payments.values()), default=0) + _KEPT_MS
    for asked in (each for each in evidence.denied if each.got_ms < end_ms):
        problem = f"validator {asked.validator}'s {asked.kind} at {asked.got_ms} was pruned"
        yield expect(asked.error() != "pruned", problem)
    for asked in filter(Exchange.says_ready, evidence.statuses):
        gaps = json.loads(asked.body).get("gaps")
        yield expect(not gaps, f"validator {asked.validator} was ready at {asked.got_ms}: {gaps}")


def pages_leave_nothing_out(evidence: Evidence) -> Iterator[Finding]:
    """No page of a purse's history has or leaves a gap, and cursors are the same everywhere."""
    cursors: dict[tuple[str, int], str] = {}
    ends: dict[tuple[str, str], int] = {}
    newest_first = [r for cut in evidence.history for r in cut.receipts][::-1]
    for purse in {asked.subject.partition("@")[0] for asked in evidence.pages}:
        address = bytes.fromhex(purse)
        expected = [(r.id.hex(), r.height) for r in newest_first if r.concerns(address)]
        for asked in (each for each in evidence.pages if each.subject.startswith(purse)):
            page, after = json.loads(asked.body), asked.subject.partition("@")[2]
            given = {(each["id"], each["height"]): each["cursor"] for each in page["receipts"]}
            starts = (at for at, each in enumerate(expected) if each in given)
            if after:
                starts = (at + 1 for at, each in enumerate(expected) if cursors.get(each) == after)
            start = ends.get((purse, after), next(starts, 0))
            end = start + len(given) if page["more"] else None
            is_whole = list(given) == expected[start:end]
            agrees = all(cursors.setdefault(each, own) == own for each, own in given.items())
            # A page that has read its fill ends between receipts, at a cursor of its own.
            if page["more"] and page.get("cursor"):
                agrees &= ends.setdefault((purse, page["cursor"]), start + len(given)) == end
            yield expect(is_whole and agrees, f"validator {asked.validator}'s history of {purse}")


def streams_leave_nothing_out(evidence: Evidence) -> Iterator[Finding]:
    """A stream gives each of its purse's receipts once, and in order."""
    for asked in evidence.streams:
        purse, start, stop = asked.subject.split()
        address, heights = bytes.fromhex(purse), range(int(start), int(stop))
        cuts = (cut for cut in evidence.history if cut.checkpoint.height in heights)
        expected = [(r.id.hex(), r.height) for c in cuts for r in c.receipts if r.concerns(address)]
        events = map(json.loads, re.findall(rb"(?m)^data: (.*)", asked.body))
        given = [(e["id"], e["height"]) for e in events if "id" in e and e["height"] < heights.stop]
        yield expect(given == expected, f"validator {asked.validator}'s stream of {asked.subject}")


def emitters_are_real(evidence: Evidence) -> Iterator[Finding]:
    """Once events name emitters, all do. Each has run by then, and always has the same signer."""
    signers: dict[bytes, bytes] = {}
    for receipt in (receipt for cut in evidence.history for receipt in cut.receipts):
        for emitter in (event.emitter for event in receipt.events):
            is_real = not signers
            if emitter:
                deployment, signer = emitter
                is_real = signers.setdefault(deployment, signer) == signer
                if own := evidence.receipts.get(deployment):
                    is_real &= own[0].height <= receipt.height and own[0].refusal is None
                else:
                    is_real &= not evidence.is_from_genesis()
            yield expect(is_real, f"an event of {receipt.id.hex()} has no true emitter")


def judged_once(evidence: Evidence) -> Iterator[Finding]:
    """A follow-up may collect what was paid to a service, whose address never pays for fuel."""
    firsts = (receipts[0] for receipts in evidence.receipts.values())
    users = {r.debits[0][0] for r in firsts if r.debits and r.status != Status.FOLLOW_UP}
    for id_, receipts in evidence.receipts.items():
        stages = [_STAGES.get(receipt.status, _VERDICT) for receipt in receipts]
        is_once = stages == sorted(stages) and stages.count(_VERDICT) <= 1
        debited = sum(
            any(purse in users for purse, _ in receipt.debits)
            if receipt.status == Status.FOLLOW_UP
            and id_ not in evidence.payments
            and evidence.rules[receipt.height] >= _SERVICES_SINCE_RULES
            else bool(receipt.debits)
            for receipt in receipts
        )
        yield expect(is_once and debited <= 1, f"{id_.hex()} was judged more than once")


def no_fork(evidence: Evidence) -> Iterator[Finding]:
    hashes: dict[int, bytes] = {}
    roots: dict[int, bytes] = {}
    for shown in evidence.shown:
        claims = [(c.height, c.hash) for c in shown.chain]
        claims += [(c.height - 1, c.parent) for c in shown.chain if c.height > 0]
        states = [(shown.height, shown.state_root)] + [
            (c.height, c.state_root) for c in shown.chain
        ]
        agrees = all(hashes.setdefault(height, own) == own for height, own in claims)
        agrees &= all(roots.setdefault(height, root) == root for height, root in states)
        yield expect(agrees, f"{shown} differs from an earlier answer")
    for earlier, later in pairwise(evidence.history):
        is_joined = later.below == earlier.checkpoint
        yield expect(is_joined, f"the history breaks after height {earlier.checkpoint.height}")


def no_alarm(evidence: Evidence) -> Iterator[Finding]:
    """No key runs in two places here, and a fork that only validators saw is still one.

    A liar does sign what its own code never did, and so rightly takes itself for a twin, but
    only once it has begun to lie.
    """
    for asked in evidence.metrics + evidence.statuses:
        liars = {
            i for fault in evidence.faults if fault.from_ms <= asked.got_ms for i in fault.liars
        }
        twins = asked.metric("twins") or 0
        is_quiet = not asked.admits("forked", "forked") and twins <= (asked.validator in liars)
        is_quiet &= not asked.metric("false_short_receipt")
        yield expect(is_quiet, f"validator {asked.validator} saw a fork or twin by {asked.got_ms}")


def rules_go_forward(evidence: Evidence) -> Iterator[Finding]:
    for cut in evidence.history:
        step = cut.checkpoint.rules - cut.below.rules
        yield expect(step in (0, 1), f"the rules go by {step} at height {cut.checkpoint.height}")


def no_drift(evidence: Evidence) -> Iterator[Finding]:
    """One that computes another state hides it and rebuilds, so only its own word tells."""
    for asked in evidence.metrics + evidence.statuses:
        problem = f"validator {asked.validator} had drifted by {asked.got_ms}"
        yield expect(not asked.admits("drifted", "drifts_total"), problem)
    if evidence.metrics:
        is_told = any(each.metric("drifts_total") is not None for each in evidence.metrics)
        yield expect(is_told, "no validator's metrics count its drifts")


def time_goes_forward(evidence: Evidence) -> Iterator[Finding]:
    """So a window that has closed stays closed, and nothing is accepted outside its own."""
    queued: set[bytes] = set()
    for cut in evidence.history:
        is_later = cut.checkpoint.time_ms > cut.below.time_ms
        yield expect(is_later, f"height {cut.checkpoint.height} is no later than its parent")
        for receipt in cut.receipts:
            payment = evidence.payments.get(receipt.id)
            is_first = (receipt.debits or receipt.is_queued()) and receipt.id not in queued
            if receipt.is_queued():
                queued.add(receipt.id)
            if payment and payment.until_ms and is_first:
                is_in_time = payment.from_ms <= cut.checkpoint.time_ms <= payment.until_ms
                yield expect(is_in_time, f"{payment.id} was accepted outside its window")


def expired_is_true(evidence: Evidence) -> Iterator[Finding]:
    ids = [bytes.fromhex(asked.subject) for asked in evidence.denied if asked.error() == "expired"]
    for id_ in ids + [answer.id for answer in evidence.load.answers if answer.height is None]:
        never_ran = all(r.refusal == Refusal.EXPIRED for r in evidence.receipts.get(id_, []))
        yield expect(never_ran, f"{id_.hex()} was called expired, and has a receipt")


def errors_are_true(evidence: Evidence) -> Iterator[Finding]:
    """No request meets a bug, and what was rightly signed is never called invalid."""
    for asked in evidence.denied:
        payment = (
            evidence.payments.get(bytes.fromhex(asked.subject)) if asked.kind == "submit" else None
        )
        is_slander = payment and not payment.is_forged and asked.error() == "invalid"
        problem = (
            f"validator {asked.validator}'s {asked.kind} at {asked.got_ms}: {asked.body[:200]!r}"
        )
        yield expect(asked.code != 500 and not is_slander, problem)
