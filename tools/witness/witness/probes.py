"""Clients that pay, race and poll throughout. They judge nothing: they only fill the record."""

import json
import random
import secrets
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial

from witness.account import Account
from witness.club import Clubs
from witness.coin import Coin
from witness.network import Api, Cashier, Network, address_of
from witness.record import now_ms
from witness.wire import nat

_LIFETIME_MS = 4_000
_GRACE_MS = 10_000
_POLLS_A_SECOND = 80
_METRICS_A_SECOND = 8
_SENDERS = 96
_LOOPS_MAX = 10_000
_RACERS_MAX = 8
_OTHER_EPOCH = 1_000
# More steps than one cut gives a run.
_ECHO_TURNS = 13_000
_ECHO_PIECES = '"', "\\", "`", ", ", ")", "10", "é", "\n"


@dataclass(frozen=True)
class Programs:
    transfer: bytes
    echo: bytes
    club: dict[str, bytes] = field(default_factory=dict)
    """By name, on a network that runs services."""
    pay: bytes = b""
    """On a network whose keys can change."""


@dataclass(frozen=True)
class Signed:
    id: str
    deployment: bytes
    signed_ms: int


class Probes:
    def __init__(self, network: Network, api: Api, programs: Programs, seed: int) -> None:
        self._api = api
        self._random = random.Random(seed)
        self._payer, self._racer = (
            Cashier(network.domain, programs.transfer, network.quiet_user(rank)) for rank in (0, 1)
        )
        self._echoer = Cashier(network.domain, programs.echo, network.quiet_user(2))
        self._clubs = Clubs(network, api, programs.club, seed) if programs.club else None
        self._coin = Coin(network, api, programs.club, seed) if programs.club else None
        self._account = Account(network, api, programs.pay, seed) if programs.pay else None
        self._thief = replace(self._payer, forger=self._racer.key)
        self._cheats = [
            replace(self._payer, other_domain=bytes(32) + network.domain[32:]),
            replace(self._payer, other_domain=network.domain[:32] + nat(_OTHER_EPOCH)),
            *(replace(self._payer, opens_ms=soon_ms) for soon_ms in (300, 1_000, 3_000)),
        ]
        self._contested_label = "witness " + secrets.token_hex(8)
        self._contested = address_of(self._racer.key, self._contested_label)
        self._payee = secrets.token_bytes(32)
        self._signed: list[Signed] = []
        self._senders = ThreadPoolExecutor(_SENDERS)
        self._room = threading.Semaphore(_SENDERS)
        self._sent: list[Future[None]] = []
        self.purses = [self._contested, self._payee, address_of(self._payer.key)]
        self.confirmed: list[Signed] = []
        self.height = 0
        """About the highest that any validator has reported."""
        self.view = 0
        """The same for views."""

    @contextmanager
    def running(self) -> Iterator[None]:
        stop = threading.Event()

        def repeat(period_s: float, step: Callable[[], None]) -> None:
            wait_s = self._random.uniform(0, period_s)
            while not stop.wait(wait_s):
                step()
                wait_s = period_s

        def poll_newcomers() -> None:
            """Each has its own, so that one that hangs hides no other. Leavers keep them."""
            poll_s = self._api.size / _POLLS_A_SECOND
            for each in set(self._api.members) - polled:
                polled.add(each)
                for poll in (self._poll, self._poll_balances):
                    loops.append(pool.submit(repeat, poll_s, partial(poll, each)))

        steps: list[tuple[float, Callable[[], None]]]
        steps = [(0.1, self._pay), (1.0, self._race), (0.2, self._send_late), (3.0, self._echo)]
        steps += [
            (2.0, partial(self._cheat, [self._thief])),
            (1.0, partial(self._cheat, self._cheats)),
            (2.0, lambda: self._api.follow(self._api.handovers(self._some(1)[0]))),
            (0.2, poll_newcomers),
        ]
        steps += [(0.1, partial(self._clubs.step, self._send_once))] if self._clubs else []
        steps += [(0.4, partial(self._coin.step, self._send_once))] if self._coin else []
        if account := self._account:
            steps += [
                (2.0, partial(self._fund, account.address)),
                (0.5, partial(account.change, self._send_once)),
                (0.3, partial(account.spend, self._send_once)),
            ]
        polled: set[int] = set()
        loops: list[Future[None]] = []
        with ThreadPoolExecutor(_LOOPS_MAX) as pool:
            poll_newcomers()
            loops += (pool.submit(repeat, *step) for step in steps)
            try:
                yield
            finally:
                stop.set()
        for task in loops + self._sent:
            task.result()

    def _pay(self) -> None:
        """Mostly to one validator, sometimes to two at once, and sometimes to none in time."""
        signed = self._sign(self._payer, "", self._payee, self._random.randint(1, 999))
        for validator in self._some(self._random.choice((0, 1, 1, 1, 2))):
            self._send(validator, signed)

    def _fund(self, purse: bytes) -> None:
        self._send(self._some(1)[0], self._sign(self._payer, "", purse, 100_000))

    def _race(self) -> None:
        """Pays 1,000 into a purse, and spends 600 from it at each of many validators at once."""
        self._send(self._some(1)[0], self._sign(self._payer, "", self._contested, 1_000))
        spends = [
            (validator, self._sign(self._racer, self._contested_label, self._payee, 600))
            for validator in self._some(_RACERS_MAX)
        ]
        for validator, signed in spends:
            self._send(validator, signed)

    def _cheat(self, cheats: list[Cashier]) -> None:
        """Pays with another's signature, with another network's deployment, or too early."""
        cheat = self._random.choice(cheats)
        self._send(self._some(1)[0], self._sign(cheat, "", self._payee, 1))

    def _send_late(self) -> None:
        """Sends a copy around or long after the time at which its id is forgotten."""
        age_ms = _LIFETIME_MS + self._random.choice((0, _GRACE_MS - 500, _GRACE_MS + 500))
        old = [each for each in self._signed if each.signed_ms < now_ms() - age_ms]
        if old:
            signed = self._random.choice((old[-1], self._random.choice(old)))
            self._send(self._some(1)[0], signed)

    def _echo(self) -> None:
        """Starts a long run with a text that could be misread, and asks two validators for it."""
        text = "".join(self._random.choices(_ECHO_PIECES, k=6))
        echo, deployment = self._echoer.sign_echo(text, _ECHO_TURNS, _LIFETIME_MS)
        self._api.recorder.write(echo)
        validators = self._some(2)
        if self._api.submit(validators[0], echo.id, deployment).code == 200:
            for validator in validators:
                self._api.whole_run(validator, echo.id)

    def _poll(self, validator: int) -> None:
        """Asks for everything whatever the status says, since a refusal is what is under test."""
        status = self._api.status(validator)
        if status.code == 0:
            return
        if status.code == 200:
            self.height = max(self.height, json.loads(status.body)["height"])
        if self._random.random() < _METRICS_A_SECOND / _POLLS_A_SECOND:
            view = self._api.metrics(validator).metric("view")
            self.view = max(self.view, view or 0)
        self._api.latest(validator)
        if self._signed:
            self._api.lookup(validator, self._random.choice(self._signed).id)

    def _poll_balances(self, validator: int) -> None:
        """Apart from the rest, since a balance waits for a certificate all through a stall."""
        self._api.balances(validator, self.purses, self._random.choice((0, self.height)))

    def _some(self, count: int) -> list[int]:
        members = self._api.members
        return self._random.sample(members, min(count, len(members)))

    def _sign(self, cashier: Cashier, label: str, to: bytes, tokens: int) -> Signed:
        payment, deployment = cashier.sign(label, to, tokens, _LIFETIME_MS)
        self._api.recorder.write(payment)
        signed = Signed(payment.id, deployment, payment.signed_ms)
        self._signed.append(signed)
        return signed

    def _send_once(self, id_: str, deployment: bytes) -> None:
        self._send(self._some(1)[0], Signed(id_, deployment, now_ms()))

    def _send(self, validator: int, signed: Signed) -> None:
        def send() -> None:
            try:
                if self._api.submit(validator, signed.id, signed.deployment).code == 200:
                    self.confirmed.append(signed)
            finally:
                self._room.release()

        # A queue of old requests would hide how soon fresh ones succeed.
        if self._room.acquire(blocking=False):
            self._sent.append(self._senders.submit(send))
