"""The account whose keys the probes changed: who could sign follows from the changes that ran."""

from collections import Counter
from collections.abc import Iterator

from witness.evidence import Cut, Evidence, Finding, expect
from witness.record import KeyChange, KeyUse
from witness.wire import Receipt, Status

_RAN = Status.EXECUTED, Status.FAULTED


def revoked_keys_do_nothing(evidence: Evidence) -> Iterator[Finding]:
    """Only the keys from before a cut sign in it, and one change of each version takes effect."""
    for cut, keys in _with_keys_before(evidence):
        version = keys.number
        for receipt in (each for each in cut.receipts if each.status in _RAN):
            if change := evidence.key_changes.get(receipt.id):
                yield expect(change.signer == keys.owner, f"{change.id} ran by a revoked key")
                if receipt.status == Status.EXECUTED:
                    version += 1
                    yield expect(change.number == version, f"{change.id} changed old keys")
            elif use := evidence.key_uses.get(receipt.id):
                rightful = keys.limited if use.is_limited else keys.owner
                yield expect(use.signer == rightful, f"{use.id} ran by a revoked key")
                yield expect(_paid(use, receipt) == use.tokens, f"{use.id} paid another sum")


def allowances_hold(evidence: Evidence) -> Iterator[Finding]:
    """A limited key pays only its payee, and with its fuel no more than a period allows."""
    drawn: Counter[tuple[str, int]] = Counter()
    for cut, keys in _with_keys_before(evidence):
        for receipt in (each for each in cut.receipts if each.status in _RAN):
            use = evidence.key_uses.get(receipt.id)
            if use and use.is_limited:
                meter = use.signer, cut.checkpoint.time_ms // keys.period_ms
                drawn[meter] += _paid(use, receipt) + receipt.burnt
                yield expect(drawn[meter] <= keys.allowance, f"{use.id} passed its allowance")
                yield expect(use.to == keys.payee, f"{use.id} paid a stranger")


def _paid(use: KeyUse, receipt: Receipt) -> int:
    return dict(receipt.credits).get(bytes.fromhex(use.to), 0)


def _with_keys_before(evidence: Evidence) -> Iterator[tuple[Cut, KeyChange]]:
    """Each cut, with the last change that ran before it. At first the first key owns alone."""
    changes = evidence.key_changes
    if not changes:
        return
    keys = KeyChange("", 0, "", next(iter(changes.values())).signer, "", "", 0, 1)
    for cut in evidence.history:
        yield cut, keys
        ran = (r.id for r in cut.receipts if r.id in changes and r.status == Status.EXECUTED)
        keys = next((changes[id_] for id_ in ran), keys)
