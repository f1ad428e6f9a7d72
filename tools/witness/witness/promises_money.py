"""Tokens move only as receipts say, and never out of a purse that lacks them."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from witness.evidence import Cut, Evidence, Finding, Shown, expect
from witness.wire import Receipt, Status

# Nothing, a company's purse, and any other development purse.
_GENESIS_BALANCES = (0, 100_000, 1_000_000_000)


def supply_conserved(evidence: Evidence) -> Iterator[Finding]:
    for cut in evidence.history:
        old, new = cut.below, cut.checkpoint
        adds_up = old.genesis == new.genesis == new.purses + new.held + new.spent
        is_explained = new.purses - old.purses == net(cut.receipts).total()
        yield expect(adds_up and is_explained, f"the supply is wrong at height {new.height}")


def spent_is_reductions(evidence: Evidence) -> Iterator[Finding]:
    for cut in evidence.history:
        is_burnt = cut.checkpoint.spent - cut.below.spent == sum(r.burnt for r in cut.receipts)
        yield expect(is_burnt, f"height {cut.checkpoint.height} spent what no receipt burnt")
    for id_, receipts in evidence.receipts.items():
        # A run that began before the history has no debit in it, and its count is not known.
        is_whole = bool(receipts[0].debits)
        burnt = 0
        for receipt in receipts:
            stands_alone = receipt.status in (Status.FOLLOW_UP, Status.REFUSED)
            burnt = receipt.burnt + (0 if stands_alone else burnt)
            if is_whole or stands_alone:
                problem = f"{id_.hex()} burnt {burnt} for {receipt.reductions} reductions"
                yield expect(burnt == receipt.reductions, problem)


def paid_as_signed(evidence: Evidence) -> Iterator[Finding]:
    """An accepted transfer never aborts, and moves its amount and its fuel and nothing else.

    If it opens a purse, the deposit for that stays held until a follow-up returns it.
    """
    for id_, payment in evidence.payments.items():
        receipts = [r for r in evidence.receipts.get(id_, []) if r.status != Status.FOLLOW_UP]
        if receipts and receipts[-1].status not in (Status.REFUSED, Status.RUNNING):
            last = receipts[-1]
            signed = Counter({bytes.fromhex(payment.to): payment.tokens})
            signed[bytes.fromhex(payment.source)] -= payment.tokens
            held = min(last.charge[1], last.deposit)
            signed[bytes.fromhex(payment.payer)] -= last.reductions + held
            is_right = last.status == Status.EXECUTED and net(receipts) == signed
            yield expect(is_right, f"{payment.id} did not pay what was signed")


def deposits_come_back(evidence: Evidence) -> Iterator[Finding]:
    """A purse holds one unit of whoever opened it, until it is empty. An echo keeps nothing."""
    held: dict[bytes, Counter[bytes]] = defaultdict(Counter)
    for cut in evidence.history:
        paid = [(r, p) for r in cut.receipts if (p := evidence.payments.get(r.id))]
        for receipt, payment in paid:
            deposits = held[bytes.fromhex(payment.to)]
            if receipt.status == Status.FOLLOW_UP:
                refund = [(bytes.fromhex(payment.payer), deposits.pop(receipt.id, 0))]
                yield expect(receipt.credits == refund, f"{payment.id} got back another deposit")
            elif receipt.status == Status.EXECUTED and receipt.charge[1]:
                deposits[receipt.id] = receipt.charge[1]
        for purse in {bytes.fromhex(payment.to) for _, payment in paid}:
            problem = f"{purse.hex()} holds {held[purse].total()} at height {cut.checkpoint.height}"
            yield expect(held[purse].total() in (0, evidence.deposit_price), problem)
    for shown in (each for each in evidence.shown if each.height in evidence.heights()):
        for purse in (p for p, tokens in shown.balances.items() if tokens == 0 and p in held):
            is_kept = any(evidence.receipts[id_][0].height <= shown.height for id_ in held[purse])
            yield expect(not is_kept, f"{shown}: {purse.hex()} is empty, and kept its deposit")
    for id_ in evidence.echoes:
        receipts = evidence.receipts.get(id_, [])
        if receipts and receipts[-1].status != Status.RUNNING:
            cost = -net(receipts).total() - sum(receipt.burnt for receipt in receipts)
            yield expect(cost == 0, f"{id_.hex()} cost {cost} more than its steps")


def never_runs_dry(evidence: Evidence) -> Iterator[Finding]:
    """No accepted program lacks a token, and its charge accounts for all that was taken for it."""
    for id_, receipts in evidence.receipts.items():
        is_dry = any("ran-dry" in receipt.faults for receipt in receipts)
        yield expect(not is_dry, f"{id_.hex()} ran out of tokens")
        if demand := _sum(receipts[0].debits).total():
            adds_up = all(sum(r.charge) == demand for r in receipts if r.status != Status.FOLLOW_UP)
            yield expect(adds_up, f"the charge of {id_.hex()} is not its demand of {demand}")


def only_owners_spend(evidence: Evidence) -> Iterator[Finding]:
    for id_, payment in evidence.payments.items():
        if payment.is_forged:
            yield expect(id_ not in evidence.receipts, f"{payment.id} is forged, and was judged")


def no_overdraft(evidence: Evidence) -> Iterator[Finding]:
    """All that a cut accepts fits what the purse held before it, so none goes negative."""
    for cut, before in _backwards(evidence):
        for purse, tokens in _sum(a for r in cut.receipts for a in r.debits).items():
            if purse in before:
                problem = f"height {cut.checkpoint.height} took {tokens} from {purse.hex()}"
                yield expect(tokens <= before[purse], f"{problem}, which held {before[purse]}")


def refused_before_running(evidence: Evidence) -> Iterator[Finding]:
    for cut, before in _backwards(evidence):
        for receipt in (each for each in cut.receipts if each.status == Status.REFUSED):
            # A credit of 0 only names a party.
            paid = _sum(receipt.credits).total()
            has_run = receipt.debits or paid or receipt.burnt or receipt.reductions
            yield expect(not has_run, f"{receipt.id.hex()} was refused, and yet ran")
            if receipt.shortfall and receipt.shortfall[0] in before:
                purse, demand = receipt.shortfall
                yield expect(demand > before[purse], f"{receipt.id.hex()} was not short of funds")


def balances_match(evidence: Evidence) -> Iterator[Finding]:
    readings = _readings(evidence)
    before: dict[bytes, int] = {}
    for cut, before in _backwards(evidence):
        for shown in readings[cut.below.height]:
            agrees = all(before[purse] == tokens for purse, tokens in shown.balances.items())
            yield expect(agrees, f"{shown} is not the sum of the receipts")
    if evidence.is_from_genesis():
        for purse, tokens in before.items():
            problem = f"{purse.hex()} must have held {tokens} at the genesis"
            yield expect(tokens in _GENESIS_BALANCES, problem)


def _backwards(evidence: Evidence) -> Iterator[tuple[Cut, dict[bytes, int]]]:
    """Each cut, newest first, with the balances before it of the purses read since."""
    readings = _readings(evidence)
    balances: dict[bytes, int] = {}

    def learn(height: int) -> None:
        for shown in readings[height]:
            for purse, tokens in shown.balances.items():
                balances.setdefault(purse, tokens)

    learn(evidence.heights().stop - 1)
    for cut in reversed(evidence.history):
        for purse, change in net(cut.receipts).items():
            if purse in balances:
                balances[purse] -= change
        learn(cut.below.height)
        yield cut, balances


def _readings(evidence: Evidence) -> dict[int, list[Shown]]:
    by_height = defaultdict(list)
    for shown in evidence.shown:
        if shown.balances:
            by_height[shown.height].append(shown)
    return by_height


def net(receipts: list[Receipt]) -> Counter[bytes]:
    total = _sum(amount for receipt in receipts for amount in receipt.credits)
    total.subtract(_sum(amount for receipt in receipts for amount in receipt.debits))
    return total


def _sum(amounts: Iterable[tuple[bytes, int]]) -> Counter[bytes]:
    total: Counter[bytes] = Counter()
    for purse, tokens in amounts:
        total[purse] += tokens
    return total
