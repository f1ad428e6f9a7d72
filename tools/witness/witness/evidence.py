"""A record, decoded: what each validator showed and when, and the history read at the close."""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property

from witness import wire
from witness.leaders import Rota
from witness.load import Load
from witness.record import (
    Closing,
    Deal,
    Echo,
    Errand,
    Exchange,
    Fault,
    Header,
    KeyChange,
    KeyUse,
    Line,
    Payment,
    fault_limit,
)
from witness.wire import Checkpoint, Handover, Receipt

Finding = str | None
"""One look at a promise: what is wrong, or None if it held."""


def expect(holds: bool, problem: str) -> Finding:
    return None if holds else problem


@dataclass(frozen=True)
class Cut:
    below: Checkpoint
    checkpoint: Checkpoint
    receipts: list[Receipt]


@dataclass(frozen=True)
class Shown:
    """An answer of 200 whose proof holds. A status has no proof, and so no chain."""

    exchange: Exchange
    height: int
    state_root: bytes
    chain: list[Checkpoint] = field(default_factory=list)
    receipt: Receipt | None = None
    balances: dict[bytes, int] = field(default_factory=dict)

    def is_about_now(self) -> bool:
        return self.exchange.kind in ("checkpoint", "balances") or self.exchange.says_ready()

    def is_short(self) -> bool:
        return bool(self.chain) and len(self.chain[-1].votes) > 1

    def __str__(self) -> str:
        asked = self.exchange
        return (
            f"validator {asked.validator}'s {asked.kind} at {asked.got_ms} (height {self.height})"
        )


@dataclass
class Evidence:
    load: Load
    validators: int = 0
    domain: bytes = b""
    vote_keys: list[bytes] = field(default_factory=list)
    rota: Rota = field(default_factory=lambda: Rota([]))
    deposit_price: int = 1
    closing_ms: int | None = None
    payments: dict[bytes, Payment] = field(default_factory=dict)
    echoes: dict[bytes, Echo] = field(default_factory=dict)
    deals: dict[bytes, Deal] = field(default_factory=dict)
    errands: dict[bytes, Errand] = field(default_factory=dict)
    key_changes: dict[bytes, KeyChange] = field(default_factory=dict)
    key_uses: dict[bytes, KeyUse] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)
    shown: list[Shown] = field(default_factory=list)
    denied: list[Exchange] = field(default_factory=list)
    pages: list[Exchange] = field(default_factory=list)
    """Of a purse's history, which is its validator's word."""
    runs: list[Exchange] = field(default_factory=list)
    """The same, of an echo's whole run in JSON."""
    streams: list[Exchange] = field(default_factory=list)
    metrics: list[Exchange] = field(default_factory=list)
    handovers: dict[int, Handover] = field(default_factory=dict)
    """By the epoch that each begins."""
    unproved: list[str] = field(default_factory=list)
    history: list[Cut] = field(default_factory=list)

    @staticmethod
    def of(lines: Iterable[Line], load: Load) -> "Evidence":
        evidence, proofs = Evidence(load), []
        for line in lines:
            match line:
                case Header():
                    evidence.validators = line.validators
                    evidence.domain = bytes.fromhex(line.domain)
                    evidence.vote_keys = [bytes.fromhex(key) for key in line.vote_keys]
                    evidence.rota = Rota(line.leaders)
                    evidence.deposit_price = line.deposit_price
                case Payment():
                    evidence.payments[bytes.fromhex(line.id)] = line
                case Echo():
                    evidence.echoes[bytes.fromhex(line.id)] = line
                case Errand():
                    evidence.errands[bytes.fromhex(line.id)] = line
                case Deal():
                    evidence.deals[bytes.fromhex(line.id)] = line
                case KeyChange():
                    evidence.key_changes[bytes.fromhex(line.id)] = line
                case KeyUse():
                    evidence.key_uses[bytes.fromhex(line.id)] = line
                case Fault():
                    evidence.faults.append(line)
                case Closing():
                    evidence.closing_ms = line.at_ms
                case Exchange(code=200, kind="history"):
                    evidence.pages.append(line)
                case Exchange(code=200, kind="run"):
                    evidence.runs.append(line)
                case Exchange(code=200, kind="stream"):
                    evidence.streams.append(line)
                case Exchange(code=200, kind="metrics"):
                    evidence.metrics.append(line)
                case Exchange(code=200):
                    proofs.append(line)
                case Exchange() if line.code >= 400:
                    evidence.denied.append(line)
        # Handovers first, since they say how many votes each of the rest needs.
        for exchange in sorted(proofs, key=lambda each: each.kind != "handovers"):
            evidence._take(exchange)
        evidence.history.sort(key=lambda cut: cut.checkpoint.height)
        return evidence

    @cached_property
    def sizes(self) -> wire.Sizes:
        return wire.Sizes(
            self.validators, tuple(each for _, each in sorted(self.handovers.items()))
        )

    @cached_property
    def receipts(self) -> dict[bytes, list[Receipt]]:
        """Each id's receipts in the history, oldest first, but for one that only queues it."""
        by_id = defaultdict(list)
        for receipt in (receipt for cut in self.history for receipt in cut.receipts):
            if not receipt.is_queued():
                by_id[receipt.id].append(receipt)
        return dict(by_id)

    def time_of(self, call: Receipt) -> int:
        """The time that finality gave it: that of the receipt which queued it, if one did."""
        return self._queued_ms.get(call.id, call.time_ms)

    @cached_property
    def _queued_ms(self) -> dict[bytes, int]:
        receipts = (receipt for cut in self.history for receipt in cut.receipts)
        return {each.id: each.time_ms for each in receipts if each.is_queued()}

    @cached_property
    def views(self) -> list[tuple[int, int]]:
        """When a validator was in which view, by its own word."""
        return [(each.got_ms, each.metric("view") or 0) for each in self.metrics]

    @cached_property
    def rules(self) -> dict[int, int]:
        """The version of the rules that made each height of the history."""
        return {cut.checkpoint.height: cut.checkpoint.rules for cut in self.history}

    @cached_property
    def statuses(self) -> list[Exchange]:
        """Those that came with 503 too."""
        answers = [shown.exchange for shown in self.shown] + self.denied
        return [each for each in answers if each.kind == "status"]

    def committee_at(self, height: int) -> tuple[bytes, list[bytes]]:
        """The domain and the keys that votes for a height must have."""
        for epoch, handover in sorted(self.handovers.items(), reverse=True):
            if handover.checkpoint.height < height:
                return self.domain[:32] + wire.nat(epoch), handover.vote_keys
        return self.domain, self.vote_keys

    def is_within_limit(self, fault: Fault) -> bool:
        limit = fault_limit(fault.validators or self.validators)
        return len(fault.isolated) <= limit and not fault.may_halt

    def watched(self, fault: Fault) -> bool:
        """Whether the probes ran from before the fault until after it."""
        times_ms = [payment.signed_ms for payment in self.payments.values()]
        return bool(times_ms) and min(times_ms) <= fault.from_ms < fault.until_ms <= max(times_ms)

    def is_before_closing(self, at_ms: int) -> bool:
        return self.closing_ms is None or at_ms <= self.closing_ms

    def is_from_genesis(self) -> bool:
        return bool(self.history) and self.history[0].below.receipt_count == 0

    def heights(self) -> range:
        """Those whose state the history tells, which include the one below its first cut."""
        if not self.history:
            return range(0)
        return range(self.history[0].below.height, self.history[-1].checkpoint.height + 1)

    def _take(self, exchange: Exchange) -> None:
        try:
            if exchange.kind == "handovers":
                self._take_handovers(exchange)
            else:
                self.shown.append(self._decode(exchange))
        except (wire.BadProofError, ValueError) as bad:
            who = f"validator {exchange.validator}'s {exchange.kind} at {exchange.got_ms}"
            self.unproved.append(f"{who}: {bad}")

    def _take_handovers(self, exchange: Exchange) -> None:
        for each in wire.read_handovers(wire.Reader(exchange.body), self.validators).handovers:
            wire.require(self.handovers.setdefault(each.epoch, each) == each, "a second handover")
            last = each.checkpoint
            self.shown.append(Shown(exchange, last.height, last.state_root, [last]))

    def _decode(self, exchange: Exchange) -> Shown:
        reader = wire.Reader(exchange.body)
        receipt: Receipt | None = None
        balances: dict[bytes, int] = {}
        match exchange.kind:
            case "status":
                status = json.loads(exchange.body)
                return Shown(exchange, status["height"], bytes.fromhex(status["stateHash"]))
            case "checkpoint":
                chain = wire.read_certified(reader, self.sizes)
            case "balances":
                balances, chain = wire.read_balances(reader, self.sizes)
            case "cuts":
                cuts, chain = wire.read_cuts(reader, self.sizes)
                self.history += map(Cut, chain, chain[1:], cuts)
            case _:
                receipt, chain = wire.read_certified_receipt(
                    reader, self.sizes, exchange.takes_short
                )
                wire.require(receipt.id.hex() == exchange.subject, "another deployment's receipt")
        return Shown(exchange, chain[0].height, chain[0].state_root, chain, receipt, balances)
