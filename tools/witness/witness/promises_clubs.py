"""The clubs that the probes ran: what calls between services, `collect`, timers and the end pay."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from witness.club import PAYEES, payee
from witness.evidence import Evidence, Finding, expect
from witness.record import Errand
from witness.wire import Receipt, Status

_CUTS_TO_END = 100
_OWED_TO = {"promise": "promisee", "stake": "winner", "tip": "waiter"}


@dataclass
class _Books:
    """What one club owes, from the calls that ran, less what receipts have paid."""

    end_ms: int
    owed: Counter[str] = field(default_factory=Counter)
    saved: int = 0
    gifts: list[tuple[int, int]] = field(default_factory=list)
    """The height and the tokens of those that are yet to be swept."""

    def call(self, errand: Errand, receipt: Receipt, time_ms: int) -> Finding:
        aborts = (
            time_ms >= self.end_ms
            or (errand.kind == "promise" and errand.time_ms > self.end_ms)
            or (errand.kind in ("save", "tip") and errand.amount % 5 == 0)
        )
        if not aborts:
            self._run(errand, receipt.height)
        return expect(aborts == (receipt.status == Status.FAULTED), f"{errand.id} went wrongly")

    def pay(self, role: str, tokens: int, receipt: Receipt, errand: Errand | None) -> Finding:
        self.owed[role] -= tokens
        due_ms = {"promisee": errand.time_ms if errand else 0, "winner": self.end_ms}
        is_timely = receipt.time_ms >= due_ms.get("winner" if role == "heir" else role, 0)
        return expect(is_timely, f"{receipt.id.hex()} paid the {role} early")

    def _run(self, errand: Errand, height: int) -> None:
        match errand.kind:
            case "save":
                self.saved += errand.amount
            case "withdraw":
                self.owed["saver"] += self.saved
                self.saved = 0
            case "gift":
                self.gifts.append((height, errand.amount))
            case "sweep":
                self.owed["sweeper"] += sum(tokens for at, tokens in self.gifts if at < height)
                self.gifts = [(at, tokens) for at, tokens in self.gifts if at == height]
            case kind:
                self.owed[_OWED_TO[kind]] += errand.amount


def services_work_together(evidence: Evidence) -> Iterator[Finding]:
    """Each payee of a club gets just what the calls that ran have given it, and not early."""
    openings = {id_: it for id_, it in evidence.errands.items() if it.kind == "open"}
    books = {
        it.club: _Books(it.time_ms) for id_, it in openings.items() if id_ in evidence.receipts
    }
    roles = {payee(club, role): (club, role) for club in books for role in PAYEES}
    for receipt in (receipt for cut in evidence.history for receipt in cut.receipts):
        errand = evidence.errands.get(receipt.id)
        own = books.get(errand.club) if errand and errand.kind != "open" else None
        if errand and own and receipt.status in (Status.EXECUTED, Status.FAULTED):
            yield own.call(errand, receipt, evidence.time_of(receipt))
        for purse, tokens in (it for it in receipt.credits if it[0] in roles and it[1]):
            club, role = roles[purse]
            yield books[club].pay(role, tokens, receipt, errand)
        if own:
            is_settled = own.owed["saver"] == own.owed["sweeper"] == 0
            yield expect(is_settled, f"{receipt.id.hex()} withdrew or swept the wrong amount")
            own.owed["saver"] = own.owed["sweeper"] = 0
    settled_ms = max((cut.below.time_ms for cut in evidence.history[:-_CUTS_TO_END]), default=0)
    for club, ended in ((club, it) for club, it in books.items() if it.end_ms < settled_ms):
        ended.owed["heir"] += sum(tokens for _, tokens in ended.gifts)
        yield expect(not any(ended.owed.values()), f"{club} has ended, and owes {dict(ended.owed)}")
