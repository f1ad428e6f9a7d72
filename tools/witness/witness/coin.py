"""A probe that deals in the club's coin, in bursts, so that some deals overdraw together."""

import random
from collections.abc import Callable

from witness.network import Api, Cashier, Network, address_of
from witness.record import Deal
from witness.wire import digest, sized

PROGRAMS = "mint", "deal"
_KINDS = {"pay": 3, "post": 2, "redeem": 2, "issue": 1, "freeze": 0.5, "thaw": 2}
_HOLDERS = "coin 1", "coin 2", "coin 3"
_BURST = 4
_LIFETIME_MS = 4_000
_MINT_LIFETIME_MS = 120_000
_USER_RANK = 3


class Coin:
    def __init__(self, network: Network, api: Api, programs: dict[str, bytes], seed: int) -> None:
        self._key = network.quiet_user(_USER_RANK)
        self._issuer, self._dealer = (
            Cashier(network.domain, programs[name], self._key) for name in PROGRAMS
        )
        self._api = api
        self._random = random.Random(seed)
        self._mint = ""

    def step(self, send: Callable[[str, bytes], None]) -> None:
        if not self._mint:
            self._mint, deployment = self._issuer.sign_call([], [""], {}, _MINT_LIFETIME_MS)
            send(self._mint, deployment)
        for signed in [self._deal() for _ in range(_BURST)]:
            send(*signed)

    def _deal(self) -> tuple[str, bytes]:
        coin = digest(sized(b"asset") + bytes.fromhex(self._mint) + sized(b"coin"))
        (kind,) = self._random.choices(list(_KINDS), list(_KINDS.values()))
        labels = self._random.sample(_HOLDERS, 2)
        wallet, to = (address_of(self._key, label) for label in labels)
        amount = self._random.randrange(1, 100)
        drawn = amount if kind in ("pay", "post", "redeem") else 0
        id_, deployment = self._dealer.sign_call(
            [kind, coin, to, amount, drawn],
            ["", labels[0]],
            {"club/mint": self._mint},
            _LIFETIME_MS,
        )
        self._api.recorder.write(Deal(id_, kind, wallet.hex(), to.hex(), amount, drawn))
        return id_, deployment
