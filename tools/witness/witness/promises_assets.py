"""The coin that the probes dealt in: who has it and who is frozen follow from the deals alone."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from witness.evidence import Evidence, Finding, expect
from witness.record import Deal
from witness.wire import Receipt, Refusal, Status

_SUPPLY = "supply"
"""Stands among the purses for what is minted, less what is burnt."""


@dataclass
class _Book:
    balances: Counter[str] = field(default_factory=Counter)
    frozen_next: set[str] = field(default_factory=set)
    posted: set[str] = field(default_factory=set)
    drawable: Counter[str] = field(default_factory=Counter)
    """As the cut began, less what it has drawn."""
    frozen: set[str] = field(default_factory=set)

    def begin_cut(self) -> None:
        self.drawable, self.frozen = self.balances.copy(), self.frozen_next.copy()

    def enter(self, deal: Deal, receipt: Receipt) -> Iterator[Finding]:
        is_short = deal.drawn > self.drawable[deal.wallet]
        is_frozen = deal.drawn > 0 and deal.wallet in self.frozen
        due: dict[str, int] = {}
        if receipt.status == Status.REFUSED:
            reasons = {Refusal.SHORT_OF_ASSET: is_short, Refusal.FROZEN: is_frozen}
            is_true = all(holds for reason, holds in reasons.items() if reason == receipt.refusal)
            yield expect(is_true, f"{deal.id} was refused for a false reason")
        elif receipt.status == Status.FOLLOW_UP:
            yield expect(deal.id in self.posted, f"{deal.id} was delivered twice, or never posted")
            self.posted.discard(deal.id)
            due = {deal.wallet if self.frozen & {deal.wallet, deal.to} else deal.to: deal.amount}
        else:
            yield expect(not is_short, f"{deal.id} overdrew")
            yield expect(not is_frozen, f"{deal.id} drew on a frozen purse")
            self.drawable[deal.wallet] -= deal.drawn
            aborts = deal.kind in ("pay", "issue") and deal.to in self.frozen
            aborts |= deal.kind == "issue" and deal.amount % 5 == 0
            yield expect(aborts == (receipt.status == Status.FAULTED), f"{deal.id} went wrongly")
            due = {} if aborts else self._run(deal)
        self.balances.update(due)
        yield expect(_changes(receipt) == due, f"{deal.id} moved the wrong coins")

    def _run(self, deal: Deal) -> dict[str, int]:
        match deal.kind:
            case "pay":
                return {deal.wallet: -deal.amount, deal.to: deal.amount}
            case "issue":
                return {_SUPPLY: deal.amount, deal.to: deal.amount}
            case "redeem":
                return {_SUPPLY: -deal.amount, deal.wallet: -deal.amount}
            case "post":
                self.posted.add(deal.id)
                return {deal.wallet: -deal.amount}
            case "freeze":
                self.frozen_next.add(deal.to)
            case _:
                self.frozen_next.discard(deal.to)
        return {}


def _changes(receipt: Receipt) -> dict[str, int]:
    changes: Counter[str] = Counter()
    for flow in receipt.flows():
        changes.update({purse.hex(): amount for purse, amount in flow.credits})
        changes.subtract({purse.hex(): amount for purse, amount in flow.debits})
        changes[_SUPPLY] += flow.minted - flow.burnt
    return {purse: amount for purse, amount in changes.items() if amount}


def assets_move_rightly(evidence: Evidence) -> Iterator[Finding]:
    """No coin is made, lost or overdrawn, and a freeze holds from the next cut until the thaw."""
    book = _Book()
    for cut in evidence.history:
        book.begin_cut()
        for receipt in (receipt for receipt in cut.receipts if receipt.id in evidence.deals):
            yield from book.enter(evidence.deals[receipt.id], receipt)
