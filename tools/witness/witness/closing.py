"""Reads, once the faults are over, the history and balances that the record is held against."""

import json
import time
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import count

from witness import wire
from witness.network import Api
from witness.probes import Probes
from witness.record import Closing, Exchange, now_ms

PATIENCE_S = 120
_PURSES_MAX = 10_000
_PURSES_A_READ = 500
_LOOKUPS = 1_000


class StalledError(Exception):
    """The network did not come to serve in time."""


def await_ready(api: Api, validators: Iterable[int]) -> int:
    """Returns the highest height that they reported."""
    deadline, heights = time.monotonic() + PATIENCE_S, [0]
    for validator in validators:
        while not (status := api.status(validator)).says_ready():
            if time.monotonic() > deadline:
                raise StalledError(f"validator {validator} is not ready: {status.body!r}")
            time.sleep(0.1)
        heights.append(json.loads(status.body)["height"])
    return max(heights)


def await_receipt(probes: Probes, since_ms: int) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not any(signed.signed_ms >= since_ms for signed in probes.confirmed):
        if time.monotonic() > deadline:
            raise StalledError("no new deployment is confirmed")
        time.sleep(0.1)


class Closer:
    """Turns to another validator for each read, so that all have to serve their part."""

    def __init__(self, api: Api, opening_height: int) -> None:
        self._api = api
        self._next_height = opening_height + 1
        self._turns = count()
        self._uses: Counter[bytes] = Counter()

    def close(self, probes: Probes) -> None:
        api, everyone = self._api, range(self._api.size)
        api.recorder.write(Closing(now_ms()))
        self._read_history(await_ready(api, everyone))
        purses = probes.purses + [purse for purse, _ in self._uses.most_common(_PURSES_MAX)]
        for start in range(0, len(purses), _PURSES_A_READ):
            self._read_balances(purses[start : start + _PURSES_A_READ])
        sample = probes.confirmed[:: 1 + len(probes.confirmed) // _LOOKUPS]
        for turn, signed in enumerate(sample):
            api.lookup(turn % api.size, signed.id)
        for validator in everyone:
            api.latest(validator)
        self._read_history(await_ready(api, everyone))

    def _read_balances(self, purses: list[bytes]) -> None:
        self._from_any(lambda validator: self._api.balances(validator, purses, 0))

    def _read_history(self, last_height: int) -> None:
        while self._next_height <= last_height:
            page = self._from_any(lambda validator: self._api.cuts(validator, self._next_height))
            cuts, chain = wire.read_cuts(wire.Reader(page.body), self._api.size)
            self._next_height = chain[0].height + len(cuts) + 1
            for receipt in (receipt for cut in cuts for receipt in cut):
                self._uses.update(purse for purse, _ in receipt.debits + receipt.credits)

    def _from_any(self, ask: Callable[[int], Exchange]) -> Exchange:
        deadline = time.monotonic() + PATIENCE_S
        while (answer := ask(next(self._turns) % self._api.size)).code != 200:
            if time.monotonic() > deadline:
                raise StalledError(f"no validator serves {answer.kind}: {answer.body!r}")
            time.sleep(0.1)
        return answer
