"""The services that the load opened: each call is all or nothing, and pays whom it should.

Calls are found by the label that their receipts name, since a load that is stopped leaves its
last ones unrecorded. A receipt's first debit is its payer's, and a second is what it drew.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cached_property

from witness.evidence import Evidence, Finding, expect
from witness.load import Opening
from witness.promises_money import net
from witness.wire import Receipt, Status

_CUTS_TO_END = 100


@dataclass
class _Service:
    id: bytes
    terms: Opening
    time_of: Callable[[Receipt], int]
    calls: list[Receipt] = field(default_factory=list)
    """The opening's receipt, and then those of the calls that were accepted."""

    @cached_property
    def _payers(self) -> set[bytes]:
        return {call.debits[0][0] for call in self.calls}

    def paid(self, receipt: Receipt) -> list[tuple[bytes, int]]:
        """Its credits, but for fuel and deposits. The load's payers pay nothing else."""
        return [(purse, it) for purse, it in receipt.credits if it and purse not in self._payers]

    def is_close(self, call: Receipt) -> bool:
        is_call = self.terms.kind == "OpenAuction" and call.id != self.id
        return is_call and len(call.debits) == 1 and call.status == Status.EXECUTED

    def timely_calls(self) -> Iterator[Receipt]:
        for call in self.calls[1:]:
            if self.time_of(call) >= self.terms.ends_ms:
                return
            yield call
            if self.is_close(call):
                return


def calls_are_atomic(evidence: Evidence) -> Iterator[Finding]:
    """A call takes one cut. One that aborts costs its steps, says nothing, and sets no timer."""
    for call in (call for service in _services(evidence) for call in service.calls):
        is_undone = (
            call.status == Status.FAULTED
            and net([call]) == Counter({call.debits[0][0]: -call.burnt})
            and not call.events
            and evidence.receipts[call.id] == [call]
        )
        yield expect(call.status == Status.EXECUTED or is_undone, f"{call.id.hex()} is half done")


def services_pay_rightly(evidence: Evidence) -> Iterator[Finding]:
    for service in _services(evidence):
        if service.terms.kind == "OpenAuction":
            yield from _follow_auction(service, evidence.receipts[service.id][1:])
        elif service.terms.kind == "OpenLane":
            yield from _follow_lane(service)


def services_end_empty(evidence: Evidence) -> Iterator[Finding]:
    """A service ends no sooner than it should, takes no call after that, and keeps nothing."""
    settled_ms = max((cut.below.time_ms for cut in evidence.history[:-_CUTS_TO_END]), default=0)
    for service in _services(evidence):
        name, timely = service.id.hex(), list(service.timely_calls())
        is_closed = timely and service.is_close(timely[-1])
        end_ms = service.time_of(timely[-1]) if is_closed else service.terms.ends_ms
        for late in service.calls[1 + len(timely) :]:
            yield expect(late.faults == ["no-contract"], f"{late.id.hex()} ran after the end")
        for follow_up in evidence.receipts[service.id][1:]:
            yield expect(follow_up.time_ms >= end_ms, f"{name} ended early")
        if max(end_ms, service.calls[0].time_ms) < settled_ms:
            receipts = [each for call in service.calls for each in evidence.receipts[call.id]]
            kept = -net(receipts).total() - sum(each.burnt for each in receipts)
            yield expect(kept == 0, f"{name} has ended, and kept {kept}")


def _follow_auction(auction: _Service, follow_ups: list[Receipt]) -> Iterator[Finding]:
    """A higher bid sends the last one home, any other aborts, and the end pays out the best."""
    best: list[tuple[bytes, int]] = []
    for bid in (call for call in auction.timely_calls() if not auction.is_close(call)):
        offer = bid.debits[1:]
        if offer and offer[0][1] >= (best[0][1] + 1 if best else auction.terms.reserve):
            is_right = bid.status == Status.EXECUTED and auction.paid(bid) == best
            best = offer
        else:
            is_right = bool(offer) and bid.faults == ["aborted"]
        yield expect(is_right, f"the bid or close {bid.id.hex()} had the wrong outcome")
    if follow_ups:
        paid = [credit for each in follow_ups for credit in auction.paid(each)]
        is_sold = paid == [(auction.terms.seller, tokens) for _, tokens in best]
        yield expect(is_sold, f"{auction.id.hex()} did not pay its best bid to its seller")


def _follow_lane(lane: _Service) -> Iterator[Finding]:
    """Each payment is the price of a load that was posted and not yet paid for."""
    prices: Counter[int] = Counter()
    for call in lane.timely_calls():
        prices.update(tokens for _, tokens in call.debits[1:])
        for _, tokens in lane.paid(call):
            prices[tokens] -= 1
            yield expect(prices[tokens] >= 0, f"{call.id.hex()} paid for no posted load")


def _services(evidence: Evidence) -> list[_Service]:
    by_name: dict[tuple[bytes, bytes], _Service] = {}
    for receipt in (receipt for cut in evidence.history for receipt in cut.receipts):
        if receipt.status in (Status.REFUSED, Status.FOLLOW_UP) or not receipt.debits:
            continue
        for name in receipt.names[:1]:
            if terms := evidence.load.services.get(receipt.id):
                by_name[name] = _Service(receipt.id, terms, evidence.time_of)
            if name in by_name:
                by_name[name].calls.append(receipt)
    return list(by_name.values())
