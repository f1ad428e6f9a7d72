"""Reads the binary formats of ledger/README.md and network/api/README.md, and follows their hashes.

A certificate's voters are counted here. Its signature is slow to verify, and is left to `bls`.
"""

from base64 import b64decode
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from enum import IntEnum
from hashlib import sha256
from itertools import pairwise
from typing import TypeVar

T = TypeVar("T")
ZERO = bytes(32)
_FINALIZE, _CHECKPOINT = 1, 3
_RULES_MARK = b"tollgate rules"


class BadProofError(Exception):
    """Bytes that are not in the format, or that do not prove what they say."""


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise BadProofError(problem)


def digest(data: bytes) -> bytes:
    return sha256(data).digest()


def nat(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + nat(value >> 7)


def sized(data: bytes) -> bytes:
    return nat(len(data)) + data


def many(items: list[bytes]) -> bytes:
    return nat(len(items)) + b"".join(items)


def statement(purpose: str, domain: bytes, content_hash: bytes) -> bytes:
    """What is signed. The domain is the network's id and epoch."""
    return digest(sized(f"tollgate/{purpose}".encode()) + domain + content_hash)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def take(self, count: int) -> bytes:
        self.at += count
        require(self.at <= len(self.data), "the bytes end early")
        return self.data[self.at - count : self.at]

    def tag(self) -> int:
        return self.take(1)[0]

    def version(self) -> None:
        require(self.tag() == 1, "an unknown version")

    def hash(self) -> bytes:
        return self.take(32)

    def nat(self) -> int:
        value = shift = 0
        while (byte := self.tag()) >= 128:
            value |= (byte & 127) << shift
            shift += 7
        return value | byte << shift

    def sized(self) -> bytes:
        return self.take(self.nat())

    def many(self, read: Callable[[], T]) -> list[T]:
        return [read() for _ in range(self.nat())]

    def amount(self) -> tuple[bytes, int]:
        return self.hash(), self.nat()


class Status(IntEnum):
    EXECUTED = 0
    RUNNING = 1
    REFUSED = 2
    FAULTED = 3
    FOLLOW_UP = 4


class Refusal(IntEnum):
    SHORT_OF_FUNDS = 0
    QUEUE_FULL = 1
    EXPIRED = 2
    IMPORT_RETIRED = 3
    IMPORT_MISSING = 4
    TYPE_CONFLICT = 5
    NO_ROOM = 6
    SHORT_OF_ASSET = 7
    FROZEN = 8


@dataclass(frozen=True, slots=True)
class Flow:
    """What a receipt did with one asset other than the token."""

    asset: bytes
    debits: list[tuple[bytes, int]]
    credits: list[tuple[bytes, int]]
    minted: int
    burnt: int


@dataclass(frozen=True, slots=True)
class Event:
    text: bytes
    emitter: tuple[bytes, bytes] | None
    """The deployment that it names, and that one's signer."""


@dataclass(frozen=True, slots=True)
class Receipt:
    raw: bytes
    id: bytes
    status: Status
    height: int
    reductions: int
    debits: list[tuple[bytes, int]]
    credits: list[tuple[bytes, int]]
    burnt: int
    charge: tuple[int, ...]
    """Spent, held, returned and paid."""
    faults: list[str]
    events: list[Event]
    notes: list[str]
    """What it says of itself, as names under the zero address."""
    refusal: Refusal | None = None
    shortfall: tuple[bytes, int] | None = None
    """The purse that fell short, and the demand on it."""
    deposit: int = 0
    time_ms: int = 0
    names: tuple[tuple[bytes, bytes], ...] = ()
    """The publisher and the label of each that it imported or published."""

    def is_queued(self) -> bool:
        """Whether it only says that the deployment waits. It takes at most its id's deposit."""
        is_idle = not self.reductions and sum(self.charge) == self.deposit
        return self.status == Status.RUNNING and is_idle and not self.links()

    def links(self) -> list[str]:
        """Its notes on the receipt before it in a run."""
        return [note for note in self.notes if note.startswith("after ")]

    def flows(self) -> list[Flow]:
        parts = [note.removeprefix("moves ") for note in self.notes if note.startswith("moves ")]
        if not parts or self.refusal is not None:
            return []
        r = Reader(b64decode("".join(parts) + "=="))
        return r.many(lambda: Flow(r.hash(), r.many(r.amount), r.many(r.amount), r.nat(), r.nat()))

    def concerns(self, purse: bytes) -> bool:
        """Events and assets aside."""
        amounts = [*self.debits, *self.credits, *filter(None, [self.shortfall])]
        return any(each == purse for each, _ in amounts)


@dataclass(frozen=True, slots=True)
class Votes:
    ballot: bytes
    voters: int
    """Bit i is validator i."""
    signature: bytes


@dataclass(frozen=True, slots=True)
class Checkpoint:
    hash: bytes
    height: int
    parent: bytes
    time_ms: int
    state_root: bytes
    receipts_root: bytes
    receipt_count: int
    genesis: int
    purses: int
    held: int
    spent: int
    rules: int
    cut: bytes
    votes: tuple[Votes, ...] = field(default=(), compare=False)
    """Only the last of a chain has them. In a short receipt, its cut's finalization follows."""


@dataclass(frozen=True, slots=True)
class Seat:
    vote_key: bytes
    api: str


@dataclass(frozen=True, slots=True)
class Handover:
    """An epoch's last checkpoint, and the committee that it names."""

    checkpoint: Checkpoint
    epoch: int
    seats: list[Seat]

    @property
    def vote_keys(self) -> list[bytes]:
        return [seat.vote_key for seat in self.seats]


@dataclass(frozen=True)
class Sizes:
    """Of the committees that certify each height."""

    first: int
    handovers: tuple[Handover, ...] = ()

    def at(self, height: int) -> int:
        ended = [each for each in self.handovers if each.checkpoint.height < height]
        return len(ended[-1].seats) if ended else self.first


def read_receipt(r: Reader) -> Receipt:
    start = r.at
    version = r.tag()
    require(version in (1, 2), "a receipt of an unknown version")
    id_, status, height = r.hash(), Status(r.tag()), r.nat()
    time_ms, _program, _bound, reductions = r.nat(), r.hash(), r.nat(), r.nat()
    deposit, _fee = (r.nat(), r.nat()) if version == 2 else (0, 0)
    charge = tuple(r.nat() for _ in range(4))
    debits, credits, burnt = r.many(r.amount), r.many(r.amount), r.nat()
    _output, _error_output = r.many(r.sized), r.many(r.sized)
    events = r.many(lambda: _read_event(r, version))
    faults = r.many(lambda: (r.tag(), r.sized(), r.sized(), r.hash(), r.nat(), r.nat()))
    names = r.many(lambda: (r.hash(), r.sized()))
    refusal = Refusal(r.tag()) if r.tag() else None
    shortfall = _read_reason(r, refusal)
    raw = r.data[start : r.at]
    codes = [fault[1].decode() for fault in faults]
    movements = debits, credits, burnt
    return Receipt(
        raw,
        id_,
        status,
        height,
        reductions,
        *movements,
        charge,
        codes,
        events,
        [label.decode() for publisher, label in names if publisher == ZERO],
        refusal,
        shortfall,
        deposit,
        time_ms,
        tuple(name for name in names if name[0] != ZERO),
    )


def _read_event(r: Reader, version: int) -> Event:
    _topic, text = r.hash(), r.sized()
    return Event(text, (r.hash(), r.hash()) if version == 2 and r.tag() else None)


def _read_reason(r: Reader, refusal: Refusal | None) -> tuple[bytes, int] | None:
    match refusal:
        case Refusal.SHORT_OF_FUNDS:
            shortfall, _available, _outstanding = r.amount(), r.nat(), r.nat()
            return shortfall
        case Refusal.SHORT_OF_ASSET:
            _asset, _demand, _available, _outstanding = r.hash(), r.amount(), r.nat(), r.nat()
        case Refusal.FROZEN:
            _asset, _purse = r.hash(), r.hash()
        case Refusal.QUEUE_FULL:
            r.hash()
        case Refusal.EXPIRED:
            r.nat()
        case Refusal.IMPORT_RETIRED | Refusal.IMPORT_MISSING:
            _publisher, _label, _pin = r.hash(), r.sized(), r.hash()
        case Refusal.TYPE_CONFLICT | Refusal.NO_ROOM:
            r.sized()
    return None


def read_checkpoint(r: Reader) -> Checkpoint:
    start = r.at
    r.version()
    height, parent, cut, time_ms = r.nat(), r.hash(), r.hash(), r.nat()
    state, receipts, count, pairings = r.hash(), r.hash(), r.nat(), r.hash()
    supply = r.nat(), r.nat(), r.nat(), r.nat()
    own = digest(b"C" + r.data[start : r.at])
    rules = int.from_bytes(pairings[14:16]) if pairings.startswith(_RULES_MARK) else 3
    return Checkpoint(own, height, parent, time_ms, state, receipts, count, *supply, rules, cut)


def read_certified(r: Reader, sizes: Sizes, is_short: bool = False) -> list[Checkpoint]:
    """A chain of checkpoints whose last has the votes of more than two-thirds.

    In the short form those finalized its cut, and as many as two quorums share signed it.
    """
    chain = r.many(lambda: read_checkpoint(r))
    require(bool(chain), "no checkpoint")
    last = chain[-1]
    validators = sizes.at(last.height)
    quorum = 2 * validators // 3 + 1
    signers = 2 * quorum - validators if is_short else quorum
    needs = [(_ballot(_CHECKPOINT, last.height, last.hash), _read_votes(r), signers)]
    if is_short:
        require(last.rules >= 4, "a short receipt of rules 3")
        view = _read_view(r.sized(), last)
        needs += [(_ballot(_FINALIZE, view, last.cut), _read_votes(r), quorum)]
    for ballot, votes, least in needs:
        require(votes.ballot == ballot, "votes for another")
        require(votes.voters >> validators == 0, "a voter outside the committee")
        require(votes.voters.bit_count() >= least, "too few voters")
    for below, above in pairwise(chain):
        require((above.parent, above.height) == (below.hash, below.height + 1), "a broken chain")
    return [*chain[:-1], replace(last, votes=tuple(votes for _, votes, _ in needs))]


def _ballot(kind: int, number: int, subject: bytes) -> bytes:
    return bytes([kind]) + nat(number) + subject


def _read_votes(r: Reader) -> Votes:
    ballot = _ballot(r.tag(), r.nat(), r.hash())
    return Votes(ballot, int.from_bytes(r.sized(), "little"), r.sized())


def _read_view(cut: bytes, checkpoint: Checkpoint) -> int:
    r = Reader(cut)
    r.version()
    view, _parent_view, _parent, height, time_ms = r.nat(), r.nat(), r.hash(), r.nat(), r.nat()
    named = checkpoint.cut, checkpoint.height, checkpoint.time_ms
    require((digest(cut), height, time_ms) == named, "another checkpoint's cut")
    return view


def read_handovers(r: Reader, founders: int) -> Sizes:
    """All since the founding. Each is certified by the committee that the one before names."""
    sizes = Sizes(founders)
    for _ in range(r.nat()):
        sizes = Sizes(founders, (*sizes.handovers, _read_handover(r, sizes)))
    return sizes


def _read_handover(r: Reader, sizes: Sizes) -> Handover:
    r.version()
    start = r.at
    epoch = r.nat()
    seats = r.many(lambda: (r.hash(), *(r.sized() for _ in range(5))))
    _survivors = r.many(r.hash)
    lineup, cut = r.data[start : r.at], r.hash()
    # It has no count, where a chain of one would.
    chain = Reader(b"\1" + r.data[r.at :])
    (last,) = read_certified(chain, sizes)
    r.take(chain.at - 1)
    require(last.cut == digest(b"E" + cut + digest(lineup)), "a committee that is not certified")
    return Handover(last, epoch, [Seat(seat[1], seat[5].decode()) for seat in seats])


def _join(left: bytes, right: bytes) -> bytes:
    return digest(b"J" + left + right)


def read_certified_receipt(
    r: Reader, sizes: Sizes, may_be_short: bool = False
) -> tuple[Receipt, list[Checkpoint]]:
    form = r.tag()
    require(form == 1 or (form == 2 and may_be_short), "a receipt in a form not asked for")
    receipt = read_receipt(r)
    node = digest(b"R" + receipt.raw)
    for is_left, sibling in r.many(lambda: (r.tag(), r.hash())):
        node = _join(sibling, node) if is_left else _join(node, sibling)
    chain = read_certified(r, sizes, is_short=form == 2)
    is_alone = receipt.status != Status.RUNNING and not receipt.links()
    require(form == 1 or (is_alone and receipt.refusal != Refusal.EXPIRED), "not to be short")
    require(node == chain[0].receipts_root, "a receipt outside the receipts root")
    return receipt, chain


def receipts_root(previous: bytes, receipts: list[Receipt]) -> bytes:
    level = [digest(b"R" + receipt.raw) for receipt in receipts]
    while len(level) > 1:
        pairs = [level[i : i + 2] for i in range(0, len(level), 2)]
        level = [_join(*pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return _join(previous, level[0]) if level else previous


def read_cuts(r: Reader, sizes: Sizes) -> tuple[list[list[Receipt]], list[Checkpoint]]:
    """Each height's receipts, and a chain that starts one below the first of those heights."""
    r.version()
    cuts = r.many(lambda: r.many(lambda: read_receipt(r)))
    chain = read_certified(r, sizes)
    require(len(cuts) < len(chain), "fewer checkpoints than cuts")
    for receipts, below, above in zip(cuts, chain, chain[1:], strict=False):
        root = receipts_root(below.receipts_root, receipts)
        require(root == above.receipts_root, "receipts that are not their cut's")
    return cuts, chain


def read_balance_proof(r: Reader) -> tuple[bytes, int, bytes]:
    """An address, its balance, and the state root that the proof leads to."""
    address = r.hash()
    branches = r.many(lambda: (r.tag(), [r.hash(), r.hash(), r.hash()]))
    leaf = r.many(r.amount)
    require(all(tokens < 1 << 63 for _, tokens in leaf), "a balance of over 63 bits")
    key = digest(address)
    entries = b"".join(each + tokens.to_bytes(8) for each, tokens in leaf)
    node = digest(b"\0" + entries) if leaf else ZERO
    for depth, (large, siblings) in reversed(list(enumerate(branches))):
        siblings.insert(int.from_bytes(key) >> (256 - 2 * depth) & 3 if depth else 0, node)
        node = digest(bytes([0x10 + large]) + b"".join(siblings))
    return address, dict(leaf).get(key, 0), node


def read_balances(r: Reader, sizes: Sizes) -> tuple[dict[bytes, int], list[Checkpoint]]:
    r.version()
    proofs = r.many(lambda: read_balance_proof(r))
    chain = read_certified(r, sizes)
    require(all(root == chain[0].state_root for *_, root in proofs), "a balance outside the state")
    return {address: tokens for address, tokens, _ in proofs}, chain
