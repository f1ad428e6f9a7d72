"""A small honest record, written as real bytes, for the tests to spoil."""

import json
from collections import Counter
from dataclasses import dataclass, field
from itertools import zip_longest

from witness import wire
from witness.evidence import Evidence
from witness.load import Answer, Load, Opening
from witness.record import Closing, Exchange, Fault, Header, Line, Payment
from witness.report import Report
from witness.wire import Status, digest, many, nat, sized

PAYER, SHARED, PAYEE = (bytes([i]) * 32 for i in (1, 2, 3))
PAID, REFUSED, LATER, UNSENT, FORGED = (bytes([i]) * 32 for i in (4, 5, 6, 7, 8))
GENESIS = {PAYER: 1_000_000_000, SHARED: 100_000, PAYEE: 0}
FUEL = 3


@dataclass
class Outcome:
    id: bytes
    debits: dict[bytes, int] = field(default_factory=dict)
    credits: dict[bytes, int] = field(default_factory=dict)
    burnt: int = 0
    reductions: int = 0
    status: Status = Status.EXECUTED
    demand: int = 0
    fault: bytes = b""
    emitters: tuple[bytes, ...] = ()
    """For each event, a deployment and its signer, or nothing."""
    text: bytes = b""
    """Of each event, with a bar between two."""
    notes: tuple[bytes, ...] = ()
    deposit: int = 0
    """Stays held."""
    unexplained: int = 0
    """Tokens that were taken, and that the charge leaves out."""
    time_ms: int = 0
    label: bytes = b""
    """Of the service that it opens or calls."""
    refusal: bytes = b""
    """Any other than a shortfall of tokens."""

    def encode(self, height: int) -> bytes:
        head = b"\2" + self.id + bytes([self.status]) + nat(height) + nat(self.time_ms) + bytes(33)
        moves = [many([p + nat(t) for p, t in m.items()]) for m in (self.debits, self.credits)]
        refusal = b"\1\0" + SHARED + nat(self.demand) + bytes(2) if self.demand else b"\0"
        refusal = b"\1" + self.refusal if self.refusal else refusal
        paid = sum(self.debits.values()) - self.unexplained - self.deposit
        charge = nat(self.deposit) + bytes(2) + nat(self.deposit) + b"\0" + nat(paid)
        faults = many([b"\0" + sized(self.fault) + bytes(35)] if self.fault else [])
        body = nat(self.reductions) + charge + b"".join(moves) + nat(self.burnt)
        said = zip_longest(self.text.split(b"|"), self.emitters, fillvalue=b"")
        events = [bytes(32) + sized(text) + bytes([bool(by)]) + by for text, by in said]
        labels = [PAYER + sized(self.label)] if self.label else []
        names = many(labels + [wire.ZERO + sized(note) for note in self.notes])
        effects = bytes(2) + many(events if self.emitters else []) + faults + names
        return head + body + effects + refusal


def transfer(id_: bytes, tokens: int) -> Outcome:
    return Outcome(id_, {PAYER: FUEL, SHARED: tokens}, {PAYEE: tokens}, FUEL, FUEL)


@dataclass
class Story:
    """Two race for a purse, the network splits, validator 3 restarts, and a third pays."""

    cuts: list[list[Outcome]] = field(
        default_factory=lambda: [
            [transfer(PAID, 60_000)],
            [Outcome(REFUSED, status=Status.REFUSED, demand=60_000)],
            [],
            [transfer(LATER, 1)],
        ]
    )
    times_ms: tuple[int, ...] = (0, 1_000, 2_000, 8_000, 13_000)
    voters: int = 0b0111
    rules: tuple[int, ...] = ()
    """Of the first heights. The rest have rules 4."""
    minted: int = 0
    """Appears in the payee's purse at height 3, with no receipt."""
    stolen: int = 0
    """Moves there from the payer's, with no receipt."""
    lines: list[Line] = field(default_factory=list)
    load: list[Answer] = field(default_factory=list)
    services: dict[bytes, Opening] = field(default_factory=dict)

    def broken(self) -> set[str]:
        return self.report().broken()

    def report(self) -> Report:
        payments = ((PAID, 500, 60_000), (LATER, 12_500, 1), (UNSENT, 500, 1))
        purses = PAYER.hex(), SHARED.hex(), PAYEE.hex()
        lines: list[Line] = [Header(4), Fault("split", 3_000, 12_000, [0, 1, 2, 3], [3])]
        lines += [Payment(i.hex(), ms, *purses, tokens, ms + 4_000) for i, ms, tokens in payments]
        lines += [Payment(FORGED.hex(), 500, *purses, 1, is_forged=True)]
        lines += [self.receipt(0, 1_100, 1), self.balances(1, 2_100, 2), self.latest(3, 4_000, 2)]
        lines += [self.receipt(0, 13_100, 4), *(self.status(v, 14_000, 4) for v in range(4))]
        lines += [Closing(20_000), self.history(20_100)]
        lines += [self.balances(2, 20_200, 4), denial("submit", 15_000, UNSENT, "expired", 410)]
        return Report(Evidence.of(lines + self.lines, Load(self.load, [], self.services)))

    def status(self, validator: int, at_ms: int, height: int, is_ready: bool = True) -> Exchange:
        body = json.dumps(
            {"ready": is_ready, "height": height, "stateHash": self._state_root(height).hex()}
        )
        return Exchange("status", validator, "", at_ms, at_ms, 200, body.encode())

    def latest(self, validator: int, at_ms: int, height: int) -> Exchange:
        return Exchange("checkpoint", validator, "", at_ms, at_ms, 200, self._chain(height, height))

    def receipt(self, validator: int, at_ms: int, height: int) -> Exchange:
        """Of a cut that has only one."""
        outcome = self.cuts[height - 1][0]
        path = many([b"\1" + self._receipts_root(height - 1)])
        body = b"\1" + outcome.encode(height) + path + self._chain(height, height)
        return Exchange("submit", validator, outcome.id.hex(), at_ms, at_ms, 200, body)

    def balances(self, validator: int, at_ms: int, height: int, height_min: int = 0) -> Exchange:
        leaf = many([key + nat(tokens) for key, tokens in self._leaf(height)])
        proofs = many([purse + many([bytes(97)]) + leaf for purse in GENESIS])
        body = b"\1" + proofs + self._chain(height, height)
        return Exchange("balances", validator, str(height_min), at_ms, at_ms, 200, body)

    def history(self, at_ms: int, heights: range | None = None) -> Exchange:
        heights = heights or range(1, len(self.cuts) + 1)
        cuts = many([many(self._receipts(height)) for height in heights])
        body = b"\1" + cuts + self._chain(heights[0] - 1, heights[-1])
        return Exchange("cuts", 0, "", at_ms, at_ms, 200, body)

    def _receipts(self, height: int) -> list[bytes]:
        return [outcome.encode(height) for outcome in self.cuts[height - 1]]

    def _receipts_root(self, height: int) -> bytes:
        if height == 0:
            return wire.ZERO
        receipts = [wire.read_receipt(wire.Reader(raw)) for raw in self._receipts(height)]
        return wire.receipts_root(self._receipts_root(height - 1), receipts)

    def _purses(self, height: int) -> Counter[bytes]:
        purses = Counter(GENESIS)
        for outcome in (outcome for cut in self.cuts[:height] for outcome in cut):
            purses.update(outcome.credits)
            purses.subtract(outcome.debits)
        if height >= 3:
            purses.update({PAYEE: self.minted + self.stolen, PAYER: -self.stolen})
        return purses

    def _leaf(self, height: int) -> list[tuple[bytes, int]]:
        return sorted((digest(p), tokens) for p, tokens in self._purses(height).items() if tokens)

    def _state_root(self, height: int) -> bytes:
        leaf = digest(b"\0" + b"".join(key + t.to_bytes(8) for key, t in self._leaf(height)))
        return digest(b"\x10" + leaf + bytes(96))

    def _checkpoint(self, height: int) -> bytes:
        outcomes = [outcome for cut in self.cuts[:height] for outcome in cut]
        parent = digest(b"C" + self._checkpoint(height - 1)) if height else wire.ZERO
        spent = sum(outcome.burnt for outcome in outcomes)
        held = sum(sum(o.debits.values()) - sum(o.credits.values()) for o in outcomes) - spent
        supply = sum(GENESIS.values()), self._purses(height).total(), held, spent
        rules = (*self.rules[height:], 4)[0]
        pairings = wire.ZERO if rules == 3 else b"tollgate rules" + rules.to_bytes(2) + bytes(16)
        head = b"\1" + nat(height) + parent + wire.ZERO + nat(self.times_ms[height])
        roots = self._state_root(height) + self._receipts_root(height) + nat(len(outcomes))
        return head + roots + pairings + b"".join(map(nat, supply))

    def _chain(self, low: int, high: int) -> bytes:
        chain = [self._checkpoint(height) for height in range(low, high + 1)]
        votes = b"\3" + nat(high) + digest(b"C" + chain[-1]) + sized(bytes([self.voters])) + b"\0"
        return many(chain) + votes


def denial(kind: str, at_ms: int, id_: bytes, error: str, code: int) -> Exchange:
    body = json.dumps({"error": {"code": error}}).encode()
    return Exchange(kind, 1, id_.hex(), at_ms, at_ms, code, body)


def metrics(at_ms: int, view: int = 0, drifts: int = 0, more: str = "") -> Exchange:
    body = f"tollgate_view {view}\ntollgate_drifts_total {drifts}\n{more}\n".encode()
    return Exchange("metrics", 1, "", at_ms, at_ms, 200, body)


def stream(heights: range, receipts: list[tuple[bytes, int]]) -> Exchange:
    """Of the shared purse's events."""
    events = (f"data: {json.dumps({'id': i.hex(), 'height': at})}\n\n" for i, at in receipts)
    subject = f"{SHARED.hex()} {heights.start} {heights.stop}"
    return Exchange("stream", 0, subject, 20_300, 20_300, 200, "".join(events).encode())


def page(
    at_ms: int,
    receipts: list[tuple[bytes, int]],
    is_last: bool = False,
    cursor: str = "",
    after: str = "",
    end: str = "",
) -> Exchange:
    """Of the shared purse's history."""
    items = [{"id": i.hex(), "height": at, "cursor": f"{cursor}{at}"} for i, at in receipts]
    body = json.dumps({"receipts": items, "more": not is_last, "cursor": end}).encode()
    return Exchange("history", 1, SHARED.hex() + (after and f"@{after}"), at_ms, at_ms, 200, body)
