"""A probe that keeps replacing an account's keys, and pays with past, present and coming ones."""

import random
import secrets
from collections.abc import Callable
from dataclasses import dataclass

from witness.devnet import ROOT
from witness.ed25519 import Key
from witness.network import Api, Cashier, Network, address_of
from witness.record import KeyChange, KeyUse, now_ms
from witness.wire import ZERO, Reader, Status, many, nat, read_receipt

PAY = ROOT / "examples/services/pay.rho"
_EMPTY_BLOCK = bytes.fromhex(
    "03000105706179657200000000000000000000000000000009000002000b001100000f00000000"
)
_APPROVERS, _CHANGE, _AS_LIMITED = b"\2", b"\3", b"\5\1"
_ALLOWANCE, _PERIOD_MS = 1_000, 2_000
_EXPIRY_MS = 86_400_000
_CHANGE_GAP_MS = 2_500
_LIFETIME_MS = 4_000
_BURST = 3


@dataclass(frozen=True)
class _Signer:
    key: Key
    serial: int
    """The version that added it. A key that is added again is another signer."""

    @property
    def name(self) -> str:
        return self.encode().hex()

    def encode(self) -> bytes:
        return self.key.public + nat(self.serial)

    def approval(self) -> list[bytes]:
        return [_APPROVERS + many([many([self.encode()])])] if self.serial else []


@dataclass(frozen=True)
class _Keys:
    version: int
    owner: _Signer
    limited: _Signer | None = None


class Account:
    """It draws on a few keys, the first among them, so that revoked ones come back."""

    def __init__(self, network: Network, api: Api, pay: bytes, seed: int) -> None:
        self._pool = [Key(secrets.token_bytes(32)) for _ in range(4)]
        self._first = self._pool[0]
        self._changer, self._payer = (
            Cashier(network.domain, program, self._first) for program in (_EMPTY_BLOCK, pay)
        )
        self._api = api
        self._random = random.Random(seed)
        self._payee, self._stranger = secrets.token_bytes(32), secrets.token_bytes(32)
        self._until_ms = now_ms() + _EXPIRY_MS
        self._versions = [_Keys(0, _Signer(self._first, 0))]
        self._proposed: dict[str, _Keys] = {}
        self._proposed_ms = 0
        self.address = address_of(self._first)

    def change(self, send: Callable[[str, bytes], None]) -> None:
        """Sends two rivals for the next version, and asks which of them ran."""
        for id_, keys in self._proposed.items():
            answer = self._api.lookup(self._random.choice(self._api.members), id_)
            if answer.code == 200 and _has_executed(answer.body):
                self._versions.append(keys)
                self._proposed = {}
                break
        if now_ms() > self._proposed_ms + _CHANGE_GAP_MS:
            self._proposed_ms = now_ms()
            for signed in [self._propose() for _ in range(2)]:
                send(*signed)

    def spend(self, send: Callable[[str, bytes], None]) -> None:
        """In bursts, so that a limited key's payments pass its allowance together."""
        present = self._versions[-1]
        others = [*self._versions[-3:], *self._proposed.values()]
        keys = self._random.choice((present, self._random.choice(others)))
        limited = self._random.choice((None, keys.limited))
        for signed in [self._pay(keys.owner, limited) for _ in range(_BURST)]:
            send(*signed)

    def _propose(self) -> tuple[str, bytes]:
        present = self._versions[-1]
        version = present.version + 1
        spare = [key for key in self._pool if key is not present.owner.key]
        owner, limited = (_Signer(key, version) for key in self._random.sample(spare, 2))
        owner = self._random.choice((owner, owner, present.owner))
        limited = self._random.choice((limited, present.limited or limited))
        limits = nat(self._until_ms) + nat(_PERIOD_MS) + many([ZERO + nat(_ALLOWANCE)])
        limits += b"\0" + many([self._payee]) + many([])
        owners = self._first.public + nat(version) + nat(1) + many([owner.encode()])
        owners += many([limited.encode() + limits]) + b"\0"
        id_, deployment = self._changer.sign_with_clauses(
            [],
            [""],
            [*present.owner.approval(), _CHANGE + owners],
            [each.key for each in dict.fromkeys((present.owner, owner))],
            _LIFETIME_MS,
        )
        self._proposed = self._proposed | {id_: _Keys(version, owner, limited)}
        signers = present.owner.name, owner.name, limited.name
        terms = self._payee.hex(), _ALLOWANCE, _PERIOD_MS
        self._api.recorder.write(KeyChange(id_, version, *signers, *terms))
        return id_, deployment

    def _pay(self, owner: _Signer, limited: _Signer | None) -> tuple[str, bytes]:
        signer, tokens = limited or owner, self._random.randrange(1, _ALLOWANCE // 2)
        to = self._random.choice((self._payee, self._payee, self._payee, self._stranger))
        clauses = signer.approval() + ([_AS_LIMITED] if limited else [])
        id_, deployment = self._payer.sign_with_clauses(
            [ZERO, to, tokens], ["", ""], clauses, [signer.key], _LIFETIME_MS
        )
        self._api.recorder.write(KeyUse(id_, signer.name, bool(limited), to.hex(), tokens))
        return id_, deployment


def _has_executed(certified_receipt: bytes) -> bool:
    """Its proof is judged with the rest of the record."""
    return read_receipt(Reader(certified_receipt[1:])).status == Status.EXECUTED
