"""A probe that runs the simulator's club: services that call one another, collect and end."""

import random
from collections.abc import Callable

from witness.devnet import ROOT
from witness.network import Api, Cashier, Network
from witness.record import Errand, now_ms
from witness.wire import digest

SOURCES = ROOT / "tools/sim/src/main/resources/tollgate/sim/club"
PROGRAMS = "till", "bank", "club", "errand"
PAYEES = "saver", "sweeper", "promisee", "winner", "heir", "waiter"
_KINDS = "save", "withdraw", "gift", "sweep", "promise", "stake", "tip"
_OPEN_MS = 12_000
_LATE_MS = 1_000
_PROMISE_MS_MAX = 4_000
_LIFETIME_MS = 4_000
_USER_RANK = 3


def payee(club: str, role: str) -> bytes:
    """An address that nothing but this club pays."""
    return digest(f"{club}'s {role}".encode())


class Clubs:
    """Opens one after another, each under a user of its own, since their labels are the same."""

    def __init__(self, network: Network, api: Api, programs: dict[str, bytes], seed: int) -> None:
        self._network = network
        self._api = api
        self._programs = programs
        self._random = random.Random(seed)
        self._opened = 0
        self._club: Errand | None = None

    def step(self, send: Callable[[str, bytes], None]) -> None:
        if self._club is None or now_ms() > self._club.time_ms + _LATE_MS:
            self._club = self._open(send)
            return
        kind, amount = self._random.choice(_KINDS), self._random.randrange(1, 100)
        due_ms = now_ms() + self._random.randrange(_PROMISE_MS_MAX)
        id_, deployment = self._sign("errand", [kind, amount, due_ms], 2, {"club": self._club.id})
        self._api.recorder.write(Errand(id_, self._club.club, kind, amount, due_ms))
        send(id_, deployment)

    def _open(self, send: Callable[[str, bytes], None]) -> Errand:
        self._opened += 1
        name, end_ms = f"club {now_ms()}", now_ms() + _OPEN_MS
        *payees, waiter = (payee(name, role) for role in PAYEES)
        till, bank = self._sign("till", [waiter], 1, {}), self._sign("bank", [], 1, {})
        pins = {"club/bank": bank[0], "club/till": till[0]}
        club = self._sign("club", [end_ms, *payees], 2, pins)
        opening = Errand(club[0], name, "open", 0, end_ms)
        self._api.recorder.write(opening)
        for signed in (till, bank, club):
            send(*signed)
        return opening

    def _sign(
        self, program: str, values: list[int | str | bytes], purses: int, pins: dict[str, str]
    ) -> tuple[str, bytes]:
        key = self._network.quiet_user(_USER_RANK + self._opened)
        cashier = Cashier(self._network.domain, self._programs[program], key)
        return cashier.sign_call(values, [""] * purses, pins, _LIFETIME_MS)
